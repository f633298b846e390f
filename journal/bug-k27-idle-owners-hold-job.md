# K27: owners who never work held a job until a person resumed it

**Found** in the project's own records, and shown by a model that tested holds.

**Cause.** The hour counted only while no reachable owner might take the work, since an owner who leaves it looks like a placer that offers none of its bids.

**Fix.** It also counts while every owner who could help is bidding and has kept a task of the job for over two minutes beyond waiting. The shard sees that itself, so no overload brings it about.
A lot whose names stay away is drawn again at once while another who could take the card is bidding, which shortens the last combines.

**Still so.** Owners who send heartbeats and never bid hold the job until it is resumed. Counting the hour for them would let a placer lift any job's limit by dropping bids.

**Test.** `TestOwnersWhoAreReachableAndNeverWorkHoldAJobUntilItIsResumed`, whose owners who keep their tasks now get the hour. The script waits only a minute.
