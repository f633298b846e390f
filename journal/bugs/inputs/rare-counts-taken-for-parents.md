# A count that few rows have was taken for a parent's ID

**Found by** a model that tried to break [the fix for rare columns](rare-family-column-outside-the-sample.md). 20,000 rows, numbered from 1, were refused for a column "Likes" that was 0 in 92% of them.

**Cause.** A number that names a row with an empty cell was evidence of a parent, which overruled the test for counts. In a rare column nearly every number does.

**Fix.** There a number is such evidence only if it is above half the count of the column's values, as most parents' are and most counts are not.

**Test.** `TestARareCountIsToldFromAParentsNumber`. Of 36 made-up exports with counts, 12 are refused, where all were. All 72 with parents' numbers are still refused.

**Cost.** [Parents with the lowest numbers](first-rows-as-parents-taken-for-counts.md) could pass for counts, so the heading now decides instead. Some counts in a small input, and a rare column of invoices' numbers of which a few recur, are still refused, with the flag to give. They have the form of families.

**A wrong guess:** that the whole count of values would do as the bound. It split an export whose first rows were mails with one attachment each.
