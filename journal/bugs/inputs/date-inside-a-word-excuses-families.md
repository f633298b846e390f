# "Consolidated Group" was taken for a column of dates

**Found by** a model that tried to break the fix of [sizes with units](../ledgers/sizes-with-units-refused.md), which brought it back.

**Cause.** Any heading with "date" or "time" somewhere in it excused ties.

**Fix.** The word must start or end one of the heading's words, and "candidate" and its like do not count.

**Test.** `TestFamiliesAreWholeOrRefused`.
