# Families in a column that few rows fill were split in silence

**Found by** a model that read the rules for families. Thirty pairs under "Bundle" among 30,000 rows gave exit 0.

**Cause.** A sample has few cells of such a column, and hardly ever two of one family.

**Fix.** The first pass counts the cells of each unused column. One that at most a tenth of the rows fill, and at most 10,000, is weighed whole, as in a small file. A fuller column is still sampled, since weighing it whole takes memory for every cell: that is the known issue `few-families-under-an-unknown-name`.

**Test.** `TestARareColumnIsWeighedInEveryRow`.

**Cost.** Up to 10,000 rows are read again for each column. `try` on 300,000 rows of 22 columns took 13% to 21% longer, in one run each on a busy machine. Of 72 made-up exports with no families, one is newly refused, as its small form already was: rare counts under "Votes", beside IDs from 1. That [was mended](rare-counts-taken-for-parents.md). Inner keys of JSON [were mended later](../store/rare-inner-key-of-full-metadata-is-missed.md).

**Tried and undone:** weighing every column whole. `try` on a million rows of 22 columns then took 1,905 MiB and 172 s, against 182 MiB and 17 s, so the memory followed the unused cells. It also refused 100,000 invoices of which ten numbers recur, which are the same bytes as ten families.
