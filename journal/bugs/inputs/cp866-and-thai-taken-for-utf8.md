# Sound files in CP866 or Thai were refused as partly UTF-8

**Found by** a model that tested input files, as a suspicion. No release had this bug.

**Cause.** Three further bytes of valid UTF-8 were thought beyond chance in a charset of one byte. In these two, common letters are lead bytes and others continue them: "сам так рад" is valid UTF-8.

**Fix.** Such a line counts as UTF-8 only if the declared charset would also read a sign in it that is no letter.

**Test.** `TestUTF8IsNeverConvertedAndNothingElseIsTakenForIt`.
