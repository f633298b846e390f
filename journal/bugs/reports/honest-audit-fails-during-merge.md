# An honest job's audit failed during a merge

**Found by** a model that tested audits. It said FAILED, with a status that showed less exposure than the transcript.

**Cause.** The archived job had the merge at once. Its status came from a live rerun, whose shard had yet to apply it.

**Fix.** That status waits until the rerun's shard has every merge that the directory has.

**Test.** `TestAnHonestAuditPassesWhileAMergeIsOnItsWayToARerun`.

**Cost.** Just after a merge it takes one round of that shard longer, and fails while the shard cannot follow.
