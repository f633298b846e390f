# A Chinese or Korean DAT file gave its export a second budget

**Found by** a model that tried to break [the fix for lost bytes](piped-japanese-export-sent-again.md). 200 rows were sent as UTF-8, and came again as a DAT file in GBK with the quote FE. `--only-new` sent all of them, and one owner read over 105 under a cap of 50%. `7781b03` does the same.

**Cause.** Such a file is read as Windows-1252, where the byte AE is `®`, a line break. In other charsets it is a part of letters. The search for the true charset began from the text with its breaks, so none fitted.

**Fix.** It also tries the row as the file has it, and, in charsets of several bytes, with a break only where AE ends no letter.

**Limit.** A row that has AE both as a break and as a letter's first or only byte, as in CP866, has no right reading. It is known by its [blind form](../../known-documents.md#a-byte-that-is-a-letter-and-a-line-break).

**Cost.** Up to twice the work in that search, for rows that have the mark.

**Test.** `TestARowIsKnownThoughAByteOfItsLettersIsADATsLineBreak`, which failed first.
