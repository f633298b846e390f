# After a cold start, a shard with no leader holds every job

- **Found by** the model that [made musters wait for each other](../../rollback-stamps.md#no-muster-ends-until-all-have).
- **A way to a fix, not tried.** A run on another shard needs a job in the directory, and a muster now [judges watermarks](../recovery/rollback-that-no-witness-saw.md). So a shard need not wait for the others if every owner that it has counted showed one.
  Workers of `c84e5ac0` show none. The count of a doubt, which is the least of all shards', would have to change too, and so would `model/stamps.pml`.
