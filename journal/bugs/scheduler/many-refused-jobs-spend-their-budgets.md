# Past 256 jobs that the store refused, the rest were dealt over and over

- **Found by** a model that tested the core at its limits.
- **Showed:** With 320 running jobs and a store that refused the placer their packs, owners were charged again and again for input that could not come, and jobs lifted their limits.
- **Cause:** Each ping named at most 256 such jobs, and the placer dropped the rest in silence. A job that no machine had asked for in two minutes left the list too, and so was dealt anew. That is most of them once there are more jobs than machines have places.
- **Fix:** The list is a frame of its own, sent only when it changes, and has room for more jobs than a cluster runs. If it fills all the same, the job that nobody has wanted for longest makes way. Every 5 s a shard answers with those that still run, and a refused job stays listed for as long as that comes. A shard goes through each list once in that time, and searches it for an ask, where it went through all of it for each.
- **Measured** in the simulator, with 300 jobs of 2,400 reads in all, 6 machines, and the store refusing from the start. Before, 2,553 keys had left after 8 minutes, about 300 more in each, and a job ended held. Now all finished after 20 minutes of it, with 2,592. That scene takes minutes of processor, so it is not among the tests.
- **Rejected:** Holding back every job once the list is full, since one customer's damaged jobs would then stop all others. Sending only changes, which needs both ends to agree after each break.
- **Cost:** The link, which no release has at this version, has a new frame. With 10,000 refused jobs it takes 160 KB, at most four times a second while it changes. Each job is still dealt once before anybody knows that it is refused.
- **Test:** `TestAJobAtTheEndOfALongListOfRefusedOnesIsNotDealtAndIsSaidToRun`, `TestAFullListOfRefusedJobsGivesUpOnlyOneThatNobodyWants` and `TestAPlacerIsToldNowAndThenWhichOfItsRefusedJobsStillRun`.

## Other fixed tables

These were found by reading every bound on a list's length in the servers and the worker.

| table | when it was full | now | test |
|---|---|---|---|
| a machine's 32 rests from jobs whose sandboxes failed | The oldest was forgotten, even in its rest, and the job dealt to it again | One is forgotten only an hour after its rest | `TestNoRestIsForgottenForThoseOfOtherJobs` |
| the 64 jobs that a bid leaves out | The machine wanted nothing of any job | The others go in a Bloom filter of 1 KiB, a tagged field that earlier ledgers skip. It errs only by leaving out more: 1 job in 35 beside 1,000, and others in each bid | `TestABidLeavesOutAnyNumberOfJobsAndFewOthers`, `TestAMachineThatLeavesOutMoreJobsThanABidNamesStillWantsOthers` |
| an entry, for the policy's notes and other commands | 1,600 busy jobs' notes passed the 8 MiB of a command | They spill into further entries, after each note and each job | `TestTheNotesOfManyJobsTakeSeveralEntries` |
| the 4,096 owners that a shard calls | The same ones were left out every time | They take turns, and winners of lots leave a quarter to the others | `TestOwnersWhoDoNotFitInTheListOfCallsHaveTheirTurn` |

These were left, since they fail on the safe side:

| table | when it is full |
|---|---|
| 128 attempts' clocks in a note | A new leader waits longer for the others |
| a shard's queue of machines that have gone | Their silence is timed instead |
| 64 files of data | Further jobs deal nothing until they have a place |
| 128 jobs whose modules a machine puts off | It compiles one again |
