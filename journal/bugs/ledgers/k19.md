# K19: a placer that hides other owners chooses the readers

**Found** in the project's own records. **Open.**

**Why no fix is possible.** A placer that drops all messages of 98 owners in 100 gives the ledgers the same history as those owners' being switched off. In the second case the job must finish on the two who are there, so it does in the first.
The audit shows who was passed over. Drawing again sooner in a stalled job makes this quicker for such a placer, and no likelier.

**What was tried.** Dealing nothing until half of the reachable owners had bid. That stopped a placer that drops only bids, and did nothing against one that drops heartbeats too.
It also kept a job from ever starting where most reachable owners are idle, so it was undone.

**Test.** `TestKnownAPlacerThatHidesOtherOwnersChoosesTheReaders`, expected to fail.
