# A DAT file with one-byte quotes and UTF-8 text was garbled

**Found by** a model that tested clients. Every ID with an accent changed, with exit 0.

**Cause.** The one-byte `þ` made the whole file Windows-1252.

**Fix.** That of [joined volumes](joined-export-ids-garbled.md), which looks at each field between such quotes. The file is refused, and the line is named.

That missed a text with one or two letters that Windows-1252 lacks, as in "Dvořak" or "5 μg", and any with a one-byte `®` in it. An accent beside a small Latin letter is now sure to be UTF-8. A file with
no other legacy bytes than its delimiters is refused for any valid UTF-8, unless `--encoding` is given.

**Test.** `TestUTF8IsNeverConvertedAndNothingElseIsTakenForIt`.
