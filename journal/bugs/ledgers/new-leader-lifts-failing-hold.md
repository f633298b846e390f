# A change of leader lifted a `failing` hold

**Found by** a model that tested holds. The job made 100 further reads with no word from its customer.

**Cause.** The hold followed from the count of parked tasks, and in a small fleet those are parked on failures that only the leader has seen.

**Fix.** The hold is [on record](stale-notice-acknowledges-overrun.md), with its numbers, and dealing reads that record. Only an answer ends a `failing` hold, even if results that were on their way would now outweigh the failures.
A new leader keeps a hold for owners or parked tasks until it gives out a task, or its own rules have had time to judge.

**What failed.** Giving the new leader the old one's idle time also gave it the small effort of a stalled job, and it took 25 minutes to go through 1,472 lots. It has full effort while it takes a hold on trust.

**Test.** `TestAHoldOutlastsItsLeader`.
