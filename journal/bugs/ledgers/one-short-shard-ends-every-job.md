# One short shard ended every job

- **Found by** the model that built [resumed salvages](../../resumed-salvage.md), which listed it as a cost.
- **Showed:** A salvage that lacked the end of one shard's log, even an idle one's, cancelled the running jobs of all. So did a `restore` that could not reach the store.
- **Cause:** Resuming was all or nothing.
- **Fix:** If the directory reaches its mark, it knows the short shard's jobs. `restore` ends those, brings the shard up to the directory, and resumes the rest. The layout notes that the shard was remade, which changes its stamps, or the first machine would prove the known loss and stop the cluster. With running jobs and no store, `restore` writes nothing.
- **Test:** `TestAShardThatFallsShortEndsOnlyItsOwnJobs`.
- **Cost:** If the directory and the store had gone back too, that shard's stamps no longer show it. Watermarks do, but workers of `c84e5ac0` keep none.
- **Not chosen:** Raising every machine's number in the shard needs no format. But a machine that had spent a huge one could then stop the cluster.
- **Left:** `short-directory-ends-every-job`. Such a directory may lack jobs, merges and revocations, and the register is read only into a new incarnation.
