# A customer's held jobs took its share of the fleet

**Found by** a model that tested shares. With four held jobs a customer got 15% where it should get half.

**Cause.** The directory divides a customer's whole among all its open jobs, and the part of one that dealt nothing went to everybody.

**Fix.** Each shard's backlog, which the directory passes round, has the shares of each customer's jobs that can deal. Those jobs divide the whole.

**Test.** `TestAHeldJobLeavesItsShareToItsCustomersOthers`.
