# Exports with sizes such as "565 KB" were refused as families

**Found by** a model that tried to break the fix of [families taken for dates](../inputs/families-taken-for-dates.md), which caused it.

**Cause.** A name such as "size" or "date" excused only cells in the few forms that are known.

**Fix.** Such a name excuses any ties, unless it also has a word such as "family". The column is still refused if it names other documents.

**Test.** `TestFamiliesAreWholeOrRefused`.
