# One null struct refused a whole file

**Found by** a model that tested frames, Parquet and buckets. The message said that there was no such column.

**Cause.** `raiseNamed` took a member from `yieldCells`, which is for weighing rival columns: it joins a list's scalars, drops the rest, and knows neither types nor nulls.

**Fix.** `memberOf` raises the member's own JSON value, or null if what should hold it is null. The rules for any key then apply.

**Test.** `TestAMemberIsReadAsAKeyIs`.
