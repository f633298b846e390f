# A copy left four owners unable to finish when a fifth had paused

**Found by** a model that tested small fleets.

**Cause.** An owner is reachable for two minutes after it has gone, and counted as a reader that a combine could still have.

**Fix.** Unless there are four to spare, only owners count who have bid in the last six seconds. The shard calls them when it needs to know. Failures and lost attempts go by the same count.

**Cost.** In a small fleet a copy or a retry can come a second or two later.

**Test.** `TestNoCopyLeavesACombineToAnOwnerWhoTakesNoWork`.
