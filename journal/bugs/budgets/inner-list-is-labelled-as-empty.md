# A text that was named with dots lost the objects in its list

**Found by** a model that tested frames, Parquet and buckets. 10 rows with a list of blocks were labelled as empty.

**Cause.** `raiseNamed` took a member from `yieldCells`, which is for weighing rival columns: it joins a list's scalars, drops the rest, and knows neither types nor nulls.

**Fix.** `memberOf` raises the member's own JSON value, or null if what should hold it is null. The rules for any key then apply.

**Test.** `TestAMemberIsReadAsAKeyIs`.

**The same mistake elsewhere.** A list under a second name for the text, beside an empty first one, was also read as empty. It is refused too.
