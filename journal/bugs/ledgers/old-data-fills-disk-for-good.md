# Old data filled a volunteer's disk for good

**Found by** a model that tested workers, on disks with less free than `--disk`.

**Cause.** The cache made room only against its limit. After a failed write it kept the old files and the part of the new one, and tried again for ever.

**Fix.** Before a download it makes room on the disk too, and keeps 1 MiB free. Data that cannot fit is declined, and nothing is fetched. A quota does not show in the free space,
so after a failed write the part goes, with every file that no job holds.

**Test.** `TestADiskWithLessRoomThanTheLimitGivesUpOldDataAndIsNeverLeftFull`.
