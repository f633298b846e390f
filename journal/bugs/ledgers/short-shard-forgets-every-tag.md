# A short shard forgot every tag

- **Found by** a model that tested the fix of [one short shard](one-short-shard-ends-every-job.md), which caused it.
- **Showed:** After a salvage, every job with `--require` on the shard that fell short was held, with its tagged owners online.
- **Cause:** The restore ended that shard's jobs with `CancelAll`, which also forgets tags. Only a new incarnation's directory gives those anew.
- **Fix:** It cancels each job.
- **Test:** `TestAShardThatFallsShortKeepsItsTags`.
