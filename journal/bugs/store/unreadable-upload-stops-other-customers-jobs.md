# A job whose groups did not open stopped every worker

**Found by** a model that tested workers, with a program that sealed its groups under the wrong secret.

**Cause.** A machine cannot tell a lying placer from a bad upload, so it keeps the task and tries again. So as not to be charged for one task after another
it stopped bidding, for all jobs. It also hung up at each failure, which has the tasks of sound jobs copied.

**Fix.** A bid lists the jobs that it leaves out: those of which the machine holds an unreadable task for each core. The list binds that bid alone, so no machine's word
changes who else draws. Bad input now makes the machine look for another placer while it keeps its connection. A wrong stamp and a missing module take the same path.

**Not chosen.** Giving the task back at once would let one placer spend a sound job's budget.

**Cost.** A bid may end with up to 64 job IDs, which a ledger of `7781b03` refuses, so servers are upgraded first. Workers of `7781b03` still work.
A machine with no honest placer is now charged a task a core by each job, where it was by each shard.

**Tests.** `TestASoundJobFinishesBesideEachKindOfBadOne`, `TestABidThatLeavesAJobOutGetsNoneOfItAndBindsNoOtherBid`, and on real processes
`TestASoundJobFinishesAtItsUsualLimitBesideEachKindOfBadOne`, which also sees that the bad job's status names its input. It had said nothing.
