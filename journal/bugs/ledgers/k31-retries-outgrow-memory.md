# A job's retries could run a ledger out of memory

- **Found by:** the project's own records. With two reports in three false, groups that reserve 1.6 MB take 2.9 in a snapshot.
- **Cause:** An overgrown job went on until a ledger's jobs took 90% of its memory. But the largest job is there twice when its archive is read back, and in part while a snapshot is written. So one job could grow to need 180%.
- **Fix:** Overgrown jobs also wait once the largest would no longer fit twice. Their status names the cause and the remedy. Test: `TestALoneJobStopsGrowingWhileItStillFitsTwice`.
- **Cost:** A lone job now waits at half of a ledger. It can be admitted at 35%, so that takes about 1.4 times its reservation. That was turned down before, since such a job nearly always fits. But one that does not ends all three of its replicas, and a wait ends when the ledgers get more.
- **No fix is possible for the wait.** `TestManyRetriesStayWithinAJobsShareOfMemory` submits one job to the same owners twice. It stays within its reservation if they are honest, and takes twice that if they lie, and nothing at submit tells which. Every reader must be remembered, for the cap. Reserving for the 14 further readers that a task may have would admit under a third of the jobs. So that is a limit of the model.
