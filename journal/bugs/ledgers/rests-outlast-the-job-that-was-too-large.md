# Rests outlasted the job that was too large

- **Found by:** a model that fixed waits, on running `another-jobs-faults-lift-the-limit` again.
- **Showed:** The second job took from 40 to over 100 s, and the script gave up on it. At another shard it took a second.
- **Cause:** Each task that a machine gave back as too large was a fault, and earned a rest of up to two minutes from the whole shard, which outlasted the job.
- **Wrong guess:** `fewSound`, of `d2c744cf`. The job crawls in the same way on `d546055e`.
- **Fix:** A machine's record keeps a second score without one job's faults of that kind, and goes back to it when the job ends. Meanwhile the machine is told only short rests, so that it asks again.
- **Test:** `TestNoMachineRestsForAJobThatWasTooLargeAndHasEnded`.
- **Cost:** Such a machine sends more requests while it rests. One that has room for nothing starts afresh after each such job, and spoils some tasks of the next.
- **Since replaced** by [a score for each job](neighbours-faults-delay-a-job.md), which also serves while the other job runs.
