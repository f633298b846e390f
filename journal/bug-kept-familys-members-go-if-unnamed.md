# A kept family's new members go if their column is not read (open)

**Found by** a model that tested the customer's commands. Under `--no-families`, 3 new members of 3 were sent.

**Cause.** Only the family column's cells are compared with the names of kept families.

**Test.** `TestKnownAKeptFamilysNewMembersAreSentIfTheirColumnIsNotRead`, which is expected to fail.

**Why it is open.** No fix was tried. To refuse every input without families would stop unrelated matters for good. A fix would compare the cells of columns that are not read, and must not take a count of 17 for family 17.
