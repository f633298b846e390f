# Workers never drained after a restore that had fewer shards

**Found by** a model that tested restores. An idle worker was still draining after 100 s.

**Cause.** A placer's count of shards only rose, so workers wrote to shards that no longer existed, and a drain waits for every answer.

**Fix.** The count starts again when the placer goes over to another incarnation. A worker forgets its lanes when it enrolls again.

**Test.** `TestAMachineDrainsAfterARestoreThatHasFewerShards`.
