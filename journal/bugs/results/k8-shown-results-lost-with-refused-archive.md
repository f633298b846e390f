# Results that were shown were lost if the store had refused the archive

**Found** in the project's own records, and shown by a model that tested restores: 100 labels were read, and a restore left none.

**Cause.** An ended job's results were read from its shard, and reach the store only with its archive.

**Fix.** The ledger gives an ended job's results only once it is archived, and otherwise answers that the store has yet to confirm them. `--partial`, or `client.WithPartial`, reads them as it does a running job's.

**Test.** `TestAnEndedJobsResultsWaitForItsArchiveUnlessPartialOnesWillDo`.

**Cost.** Results come later by the time that the archive takes. Each page of a job that is in the ledgers costs one more query.
