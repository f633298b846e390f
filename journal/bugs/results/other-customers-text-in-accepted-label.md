# One customer's text came out in another's accepted label

**Found by** a model that tested workers, with two customers who used the same module.

**Cause.** [A call's memory reached the next](../ledgers/one-calls-memory-reaches-the-next.md), and processes were shared by module, whatever the job.

**Fix.** Beside that one: a process that has been given one job's input never serves another job. The compiled code is still shared,
since it is made before any input is seen.

**Cost.** A worker starts a process, in about 0.1 s plus the module's `_initialize`, for each job and not for each module.

**Test.** `TestNoProcessServesTwoJobs`.
