# A sound DAT file in Windows-1252 was refused as partly UTF-8

**Found by** a model that tried to break earlier fixes. It had "UMEÅ®www", and `--encoding` did not help. No release had this bug.

**Cause.** `Å®` is `Ů` in UTF-8, and an accent before a small letter counted as proof.

**Fix.** An accented capital after another capital does not.

**Test.** `TestUTF8IsNeverConvertedAndNothingElseIsTakenForIt`.

**Cost.** `Å` and a no-break space are `Š` in UTF-8, which Windows-1252 has too. A line with no other accent than that is still refused.
