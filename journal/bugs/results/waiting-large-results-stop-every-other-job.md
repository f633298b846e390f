# One job's waiting results stop every other job

- **Found by:** a model that tested slow lines, slow stores and large transfers.
- **Showed:** Another customer's job had no read in 90 s, while all workers were idle.
- **Cause:** A machine counted results that the ledger had, or refused, as a backlog of its line, and asked for nothing.
- **Fix:** Those count only against their job, which its bids put off, and they go last in its letters. They take none of its places at the shard. One job may have a third of the ledger's free memory for segments, and an eighth of its spool.
- **Test:** `TestMegabytesOfResultsThatWaitForTheStoreStopNoOtherJob`, `TestJobsWhoseResultsWaitLeaveMemoryForAnother`.
- **Cost:** A lone job has 43 MiB of segments on their way, where it had 128. A machine still takes nothing once waiting results fill a quarter of its memory.
