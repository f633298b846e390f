# Another job's data on some disks lifted a job's limit

**Found by** a model that tested data and the margin. Two owners who were then merged were over the cap.

**Cause.** The limit left out owners who had declined the job's data, which they do while their disks hold another job's.

**Fix.** They count, as do [owners with poor scores](another-jobs-faults-lift-the-limit.md), and the hour does not run while only such disks keep the job short.

**Test.** `TestDisksThatHoldAnotherJobsDataRaiseNoLimit`.
