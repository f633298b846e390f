# A scan kept the label of the empty file that it replaced

**Found by** a model that tested matters. A failed copy had left a file of no bytes. The next export had the real file, an image, and the matter kept the empty file's label as sound.

**Cause.** A blank text and an unreadable file have one digest, so the batch took the document for unchanged.

**Fix.** A record's row says which of the two it is, by a spare bit, and a change between them is a change of text.

**Rejected.** Another digest for unreadable files: zero is what keeps them from counting as copies of each other, and from linking unrelated matters.

**Test.** `TestAMatterGivesEachDocumentOneRowThatIsTrue`, which goes both ways.
