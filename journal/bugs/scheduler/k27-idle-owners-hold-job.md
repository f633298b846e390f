# K27: owners who never work held a job until a person resumed it

**Found** in the project's own records, and shown by a model that tested holds.

**Cause.** The hour counted only while no reachable owner might take the work, since an owner who leaves it looks like a placer that offers none of its bids.

**Fix.** It also counts while every owner who could help has kept a task of the job for over two minutes beyond waiting, or answers no call. A call needs no credit and any new read starts the hour afresh, so an overload does not bring that about.
A lot whose names stay away is drawn again at once while another who could take the card is bidding, which shortens the last combines.

**Wrong guess.** That counting the hour for owners who never bid gives a dishonest placer a new way to lift a limit. It could always drop their heartbeats, with the same effect.
So they count just as those who are away do, also toward an outage.

**Still so.** Where they and those who are away are half of the fleet or more, the job is held until it is resumed. Otherwise one placer that reaches no shard, or hides most of the fleet, would cost every job its margin.
The roll call does not help: a paused worker does not beat, so a sound one that beats and never bids is cut off from the shard, which is [the outage that must raise no limit](spent-owners-hide-an-outage.md).

**Tests.** `TestOwnersWhoAreReachableAndNeverWorkHoldAJobForAnHourOrUntilItIsResumed`, and `TestKnownOwnersWhoNeverBidLookLikeAnOutage`, expected to fail. The script waits only a minute.

## A second attempt

A placer's word of delay now stands for an hour with no new read, so it cannot keep a job waiting for ever. The test is `TestOnePlacersLastingDelayKeepsNoJobWaitingForEverForOwnersWhoNeverBid`.

The rest cannot be mended under the promises. Owners who never bid give a shard the same inputs as owners who are cut off from it, and the others have no room under the limit.
So a rule that finished this job would raise the limit in an outage of most of the fleet.
