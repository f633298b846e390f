# K31: many retries outgrow a job's memory (partly open)

- **Found by:** the project's own records. A model then wrote a trigger.
- **Showed:** with two reports in three false, and a cap that leaves room for it, groups that reserve 1.6 MB take 3.3 in a snapshot.
- **Cause:** a reservation allows a quarter of a further reader for each group, and a task may have 14.
- **Fix:** shards tell the directory's leader what each job takes beyond its reservation, and that counts toward the room for new jobs. Where a ledger's jobs then pass 80% of its memory, the overgrown ones go on one at a time, oldest first.
  One that is held or stalled keeps no other waiting. In the simulator 15 jobs with a third of their results false, on a ledger too small for them, waited and all finished.
- **Test:** `TestOvergrownJobsGoOnOneAtATimeOnlyWhileTheyCrowdALedger`, `TestAJobThatWaitsForMemoryDealsNothingAndThenFinishes`.
- **Cost:** those jobs wait, and their status says why.
- **Still open:** the one job that goes on is not bounded, which matters if it is a large part of a ledger. `TestManyRetriesStayWithinAJobsShareOfMemory` shows its growth, and is expected to fail.
  Every reader must be remembered, for the cap. So such a job must be stopped for good or refused at the start, and reserving for 14 further readers would admit under a third of the jobs.
- **Narrowed:** At 90% of a ledger the last such job waits too. That goes by the jobs' sum. With the worst case of a snapshot added, it would stop jobs for good that nearly always fit.
