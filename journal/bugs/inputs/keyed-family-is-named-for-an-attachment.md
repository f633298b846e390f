# Under `--family-key`, a family was named for an attachment

**Found by** a model that tested the earlier fixes. It showed when an attachment's attachment came first.

**Cause.** The way up to the parent went by IDs, and the cells held keys.

**Fix.** It reads the family's keys.

**Test.** `TestANestedFamilyIsNamedForItsTopUnderAFamilyKey`.

**Cost.** With that flag, families' rows are read once more.
