# submit took 520 MiB for four large rows

**Found by** a model that tested input files.

**Cause.** A document kept the memory of its whole row.

**Fix.** In a huge row, only 64 KiB of each field but the text is copied.

**First try.** Keeping 8 MiB of such a field made `append` copy the text again, and gave 444 MiB. It is now 375.

**Test.** `TestMemoryFollowsNeitherFamiliesNamesNorUnusedCells`.
