# A merge never reached shards that were ahead of the directory

- **Found by** a model that tested restores.
- **Showed:** After snapshots one decision apart, a merge was acknowledged, and the owner got up to 111 groups under a cap of 80.
- **Cause:** The directory gave the lost version's number to the merge, and the shards' old number acknowledged it.
- **Fix:** Each entry of the directory names its writer's random epoch, and a shard keeps the epoch of its version. The directory's log judges a version that it seems to lack, and stops the cluster. A shard that lacks a version which it confirmed stops too. A restore restates all standings to such a shard, or takes it as empty if it has a merge or job that the directory lacks.
- **Test:** `TestAShardOfAnotherHistoryIsAVerdictWhateverItsNumber`, `TestALogThatLacksWhatAnotherHasHeardIsAVerdictAndARestoreReconcilesThem` and `model/epochs.pml`.
- **Why not a hash of the history:** That needs a digest for every version that a shard may still be at. Epochs need one row for each leader that decides anything.
- **Cost:** The directory's format is 7, the kernel's snapshots 4, and the replication protocol 6.
