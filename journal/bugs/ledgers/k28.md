# K28: machines that joined an overloaded shard got no work

**Found** in the project's own records.

**Cause.** Machines at work may overdraw the credit, and so kept it spent. The line moved only when some was left.

**Fix.** Four times a second the first in line takes the place of a machine at work.

**What failed.** Offering it on top of the credit. No delivery then went alone, so a placer never learned that its store had moved further away, and dealt half as much.

**Not addressed.** How much an overloaded shard delivers, and the reads of the store that a late keeper causes. Those are speed, and break no promise.

**Test.** `TestMachinesThatJoinAnOverloadedShardGetWork`.
