# `rerun --failed` was held for reads that it did not need

**Found by** a model that tested reruns. The dry run said that the fleet was enough, and the rerun was held for good.

**Cause.** The kernel's count of fresh cards left was an upper bound that counted the window twice, and the policy took it for the least that the job needs.

**Fix.** The kernel counts the left-out groups that the window has passed, so the figure is exact. That count follows from the rest of the state, and no format changed.

**Test.** `TestARerunOfManyFailedGroupsFinishesOnTheFleetThatItsPlanAsksFor`.
