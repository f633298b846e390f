# A deleted job's large result leaves every ledger ailing

- **Found by** a model that tested ledgers.
- **Showed:** One ledger led all seven groups, and kept them while the store refused its writes. A later job had 0 of 8 results after 100 s.
- **Steps:** Leave each ledger 99 MiB. Run a job with a result of 32 MiB, cancel it and delete it. Then refuse the leader's writes under another job.
- **Cause, by reading:** Since `cbe390c8`, `Depot.Run` clears a disk's failure only when the disk would take that length, whether or not a job wants it. A failing store has the same handicap, and an heir needs a lower one.
- **Fix:** Such a disk has a handicap of its own, `Cramped`, below a failing store's. Once the job has stopped, the disk need only take some upload. A leader whose entries stall now also steps down beside cramped followers.
- **Cost:** The next job with such a result moves the leads again.
- **Tests:** `TestADiskIsNotNamedForAResultThatNoJobWants`, and `TestALeaderWhoseEntriesDoNotArriveGivesWayThoughNoDiskHasRoomForAResult`. The first now cancels the job. It used to end only the intake, which a handover does too.
