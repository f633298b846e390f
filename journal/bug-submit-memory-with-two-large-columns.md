# submit took 520 MiB for four large rows

**Found by** a model that tested input files.

**Cause.** A document kept the memory of its whole row.

**Fix.** In a huge row, only 64 KiB of each field but the text is copied.

**First try.** Keeping 8 MiB of such a field made `append` copy the text again, and gave 444 MiB. It is now 375.

**Test.** `TestMemoryFollowsNeitherFamiliesNamesNorUnusedCells`.

**Still open,** since a busy machine once took 443 MiB. Seven later runs took 405 or 406. The peak comes while the record of sent documents is made, whose buffers for one text lie beside the next row.
A new visitor for each huge row made that 725 to 758 MiB, since the list's visitors are all kept to the end. They would have to drop their buffers instead.
