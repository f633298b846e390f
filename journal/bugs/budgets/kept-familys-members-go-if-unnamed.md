# A kept family's new members went if their column was not read

**Found by** a model that tested the customer's commands. Under `--no-families`, 3 new members of 3 were sent.

**Cause.** Only the family column's cells were compared with the names of kept families.

**Fix.** Unread cells are compared too, and the list has the heading that named the family. Under that heading, or a usual one, the row is kept. Under any other the record cannot tell, so `submit` stops and names the flags.

**Test.** `TestAKeptFamilysNewMembersStayThoughTheirColumnIsNotRead`.

**Cost.** A keyed hash for each unread cell and each job that kept a family, which was not timed. Another matter that has the family's name in some column needs `--other-matter`.

**Still open,** as `kept-familys-number-looks-like-a-count`: a short number under a new heading that says nothing of families. To refuse that would stop every input with a count of pages, once family 17 was kept.

**A regression,** which a model that tested the fix found: a kept family `1` stopped any input with a 1 under `converted` or `age_group`. Such words now count only as a whole heading, or before `id` and the like. `TestOnlySomeHeadingsMayTieRowsByASmallNumber`.
