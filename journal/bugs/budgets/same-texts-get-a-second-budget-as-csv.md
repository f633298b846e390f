# The same texts got a second budget as CSV

**Found by** a model that tested input files. Mail with CRLF, sent as JSON Lines and then as CSV, opened two jobs, and one owner read about 700 of 1,000 documents at a cap of 50%.

**Cause.** A load file's reader turns line breaks into LF, and a document was known by the bytes that it was read as.

**Fix.** A digest takes CR, CRLF, any CRs before an LF, and a DAT file's mark as LF. For a list of an earlier release the input is read once more, and each text is compared as it is, with LF and with CRLF.

**Test.** `TestATextIsKnownWhateverItsLineEnds`, `TestTheSameTextsInAnotherFormatAreTheSameJob`.

**Cost.** Lists are in version 3. A customer with older lists pays a second read of each input, and up to 48 bytes a document. Keeping every form's digest from the first read would have cost all customers that memory. A text with mixed line ends that an earlier release sent is known only with those.
