# A DAT file with one-byte quotes and UTF-8 text was garbled

**Found by** a model that tested clients. Every ID with an accent changed, with exit 0.

**Cause.** The one-byte `þ` made the whole file Windows-1252.

**Fix.** That of [joined volumes](bug-joined-export-ids-garbled.md), which looks at each field between such quotes. The file is refused, and the line is named.

**Test.** `TestUTF8IsNeverConvertedAndNothingElseIsTakenForIt`.
