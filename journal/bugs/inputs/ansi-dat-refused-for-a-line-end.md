# A sound DAT file in Windows-1252 was refused as partly UTF-8

**Found by** a model that tried to break earlier fixes. It had "UMEÅ®www", and `--encoding` did not help. No release had this bug.

**Cause.** `Å®` is `Ů` in UTF-8, and an accent before a small letter counted as proof.

**Fix.** What `Å` or `Ä` spells with `®` or a no-break space is no proof between a capital and a small letter.

**Test.** `TestUTF8IsNeverConvertedAndNothingElseIsTakenForIt`.
