# Parents with the lowest numbers are taken for counts

**Found by** a model that tried to break [the fix for rare counts](bug-rare-counts-taken-for-parents.md). The first 200 of 9,000 mails had attachments, those with most first, which named them under "Belongs To". `try` found no families, and exited with 0.

**Cause.** That fix lets small numbers in a sparse column pass for counts, and these parents are small numbers. `7781b03` splits them too.

**Open.** The fix was kept: without it ordinary exports with a column such as "Likes" are refused, which `7781b03` read, and this takes an unusual order of rows. Its script is the test.
