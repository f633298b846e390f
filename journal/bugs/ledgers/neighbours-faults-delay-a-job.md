# A job waited for machines that failed another job's tasks

- **Found by:** a model that [fixed the case in which the other job had ended](rests-outlast-the-job-that-was-too-large.md).
- **Showed:** Fourteen of 24 machines gave back a large job's tasks. A small job that needed their room took over 90 s, where it takes a few alone.
- **Cause:** A machine had one score, and rested from the whole shard.
- **Fix:** It also has a score in each job in which it has had a fault, held against the best quarter in that job, and rests only from those in which that is poor.
  Refuted results, and tasks that were kept or disowned, still count in every job. A machine that rests from others gets one task of a new job at a time, until a result is confirmed.
- **Cost:** A machine that fails everything spoils one task of each new job, though it rests.
- **Wrong guess:** That a machine on trial holds nothing once it has reported. Its failure and its next bid come in one request, so it got a second task.
- **Tests:** `TestNoJobWaitsForMachinesThatRestFromOthers` and `TestAMachineThatFailsEverythingSpoilsOneTaskOfANewJob`.
  The simulated placers now end rests when a shard's epoch changes, as the real ones do.
