# One volunteer who left held a job, while most owners were off

**Found by** a model that tried to break [the fix for outages](../scheduler/fleet-outage-raises-limit.md), which had caused it.

**Cause and fix.** As [for suspended owners](../results/job-held-though-the-rest-could-finish.md): the job waited though the others had the room.

**Test.** `TestAJobDoesNotWaitForOwnersWhomItCanDoWithout`.
