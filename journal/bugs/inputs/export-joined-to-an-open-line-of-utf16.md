# An export that was joined to an open line of UTF-16 vanished

**Found by** the model that mended [an export between two in UTF-16](export-in-utf8-between-two-in-utf16.md). `cat` of an export in UTF-16 with no last line break and one in UTF-8 gave labels for the first alone, and exit 0.

**Cause.** The mark at the start settled the encoding of the whole file. Read as UTF-16, the second export has no line's end, so it was all part of the last cell.

**Fix.** That is also where to look: only a last line that has no end, and does not end in ASCII, can hide an export. `open_line.go` refuses it if its bytes have a header with an ID and a text, a line's end in another width or order of bytes,
or a stretch of UTF-8 with a separator and a line's end that spells signs which texts hardly have. No other line is searched, so texts that were garbled before their export are still read.

Joining every pair of 11 encodings showed a second fault. A DAT file in Windows-1252 with one in UTF-16 below it gave IDs with zero bytes, and a false document. An ID that has a zero byte before its end is now refused.

**Test.** `TestAnExportJoinedToAnOpenLineIsRefused`, `TestAnExportInUTF16BelowANarrowOneIsRefused`, and for sound files `TestAnOpenLineIsReadInAnyScript` and `TestAGarbledTextIsReadIfItsLineEnds`.
None of 13,549 passages from a Linux system's translated messages was refused as a last cell, in any of the four wide encodings, nor were five million random Chinese letters.

**Cost.** A file in UTF-16 or UTF-32 is read once more, and an open last line of five million letters takes 3 s. A garbled table in the very last cell needs a line break after it.

**Left,** as the known issue `export-joined-to-an-open-line-of-utf16`: an export with no header that Capline knows, which is also only a few words long, or has little ASCII and is not UTF-8. `B1,bb` and its line's end are three letters, and refusing all such would refuse sound texts.
