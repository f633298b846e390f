# A dead leader's archive landed after `delete` had succeeded

**Found** by a model that tested the blob store through a proxy that held one write while its ledger was killed.

**Cause.** A deletion asks only the present leader whether it is writing.

**Fix.** The sweep of [K14](k14-pack-lands-after-delete.md).

**Test.** `TestBlobsThatLandAfterADeletionAreRemovedByAnyLeader`.

**What failed.** The first sweep went by `List`, which hides unfinished uploads and their notes. It now goes by `Traces`.
