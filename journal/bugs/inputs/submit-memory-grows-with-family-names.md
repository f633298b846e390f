# submit took 540 MiB for 3 million documents with families

**Found by** a model that tested input files.

**Cause.** Every row's family name was kept.

**Fix.** None is. The names are read again when they are saved.

**Cost.** One more read of a row for each family. The script's peak is 381 MiB.

**Test.** `TestMemoryFollowsNeitherFamiliesNamesNorUnusedCells`.
