# A column "Parent" of Y and N made the input two families

**Found by** a model that tested input files.

**Cause.** Only whole words such as "Yes" were known to name no family.

**Fix.** A column of parents that has just two or three letters, none an ID, is refused. So is any family column of Y and N, or T and F.

**Test.** `TestFamiliesAreWholeOrRefused`.
