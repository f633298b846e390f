# An owner who added a larger machine was never called

**Found by** a model that did what a hold asked for.

**Cause.** A shard learns what a machine lends only from its bids, and once the fresh cards were gone it called only owners whom it believed fit.

**Fix.** While a job lacks owners, the shard calls those who seem unfit, 128 at a time. Their bids are handed back, which writes nothing to the log, but it hears what they lend.
That covers data that has arrived and a sandbox that works again.

**Cost.** Those owners' bids, a few times in each second and a half, for each such job.

**Test.** `TestAnOwnerWhoAddsALargerMachineIsCalled`.
