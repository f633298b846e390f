# A rerun took workers for too small that had run the same documents

**Found by** a model that read the fix for [workers with just the memory](../budgets/worker-with-exactly-the-memory-wastes-budget.md).

**Cause.** Only an upload told the policy how large a job's groups are as stored. Reruns, and jobs that `7781b03` left running, counted them as uncompressed, and were held for owners where workers had little to spare.

**Fix.** A shard's leader looks at the input's first pack for each rerun, before that can deal, and for each job that it finds without the figure.

**Cost.** Up to three calls to the store for each such job with a module.

**Test.** `TestRerunsAndJobsOfAnEarlierReleaseLearnTheSizeOfTheirRecords`.
