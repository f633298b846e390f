# Rows that lacked their last cell were refused where the IDs changed prefix

**Found by** a model that tested input files. No release had this bug.

**Cause.** Two rows of two fields add up to one of three, and only an ID of the same numbering excused that.

**Fix.** So does any code, in a row as wide as the one above.

**Test.** `TestARowThatContradictsTheHeaderIsRefusedByLine`.
