# A loosened bound, and five tests that were not kept

**Found by** a model that read the project's records.

**The bound.** After seed 8013 failed, a simulated overload was allowed a tenth more keys than grants, where it had been a twentieth. It is a twentieth again for each run.
All 505 overloads among seeds 1 to 10,000 pass, the worst at 1.017, and so do 60 runs of seed 8013. Another pass of 200, on earlier code, had one at 1.021.
What that seed once showed did not come back, so it is not known to be mended. The bound on the sum of runs has gone, since it now follows.

**The tests,** all in `cmd/capline`, with that release's program in place of today's:

| test | on `59ac79b` |
|---|---|
| `TestDeletingTheRunThatShowsAnOverrunDoesNotHideIt` | fails: no job lists the overrun |
| `TestRerunningTheFailedSucceedsOnceFinishHasLabelledThem` | fails: exit 7 |
| `TestAWorkerAndItsSandboxStayWithinItsMemoryWithALargeModel` | fails: 490 MiB, where today has 275 |
| `TestAPlacerCannotReplaceAJobsBlobs`, `TestAJobLeavesNoPileOfOldVersions` | not run again: their rig founds the cluster in today's formats, which that release refuses |
