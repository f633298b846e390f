# Parents with the lowest numbers were taken for counts

**Found by** a model that tried to break [the fix for rare counts](rare-counts-taken-for-parents.md). The first 200 of 9,000 mails had attachments, those with most first, which named them under "Belongs To". `try` found no families, and exited with 0.

**Cause.** That fix let small numbers in a sparse column pass for counts, and these parents are small numbers. With more attachments the column was sampled, most parents were outside the sample, and every earlier version split them too.

**Fix.** The guess by the numbers' size is deleted. Only a heading that plainly means a count, such as "Likes" or "num_citations", keeps the excuse.
A sampled column is also no count if it names ten or more of the sample's rows, and none of those has a parent itself.

**Test.** `TestParentsWithTheLowestNumbersAreNotTakenForCounts`, `TestARareCountIsToldFromAParentsNumber`.

**Cost.** Beside IDs from 1, a sparse count under another heading needs `--no-families`. The second rule refused no more of 180 made-up exports with counts or sizes, but it can by chance: it refused one further export, in which a fifth of the rows had a count.

**Left.** Five parents with 17 attachments each are the same bytes as a sparse rating from 1 to 5. That falls under the known issue `few-families-under-an-unknown-name`.
