# Leads on ledgers and recovery

*A record of what was found at the commits that it names.*

Models that read the code suspected these, and had not shown them.

| lead | outcome |
|---|---|
| `shares` and `holdsMark` trust any index up to the commit index | [Fixed](bugs/ledgers/spared-ledger-returns-to-a-second-history.md). |
| `CheckMove` shuts out the last holders of a copy | It allows both moves on a real cluster: `moves-shut-out-the-last-copies`. The survivor cannot know what only the others held, so a refusal would bar every move of a majority. |
| `Holders` dereferences nil | [Fixed](bugs/ledgers/census-of-a-tag-that-nobody-has-panics.md). |
| `verifyMove` shuts out a live ledger beyond a partition | By the code it can, since silence looks like death and the operator asked for the move. No entry is lost: the claim comes first, and then a ledger that answers must reach every mark. `TestOldHostsThatConfirmSomethingDuringAMoveAreNotShutOut` shows the refusal. No partition was run. |
| `commitInvite` gives a number twice during a muster | Its numbers now follow a gap, which `TestVersionsAndNumbersThatAreCountedAgainAfterARollbackPassForNoLostOnes` checks. What remains is `lost-history-outruns-the-gap`. |
| a shard that was ahead misses a machine's revocation | It does not: `TestAShardThatWasAheadHearsOfAMachinesRevocation`. Before the restore, such a shard is a verdict. |
| `pulseFrame` sends a count of shards that is below their highest number | Harmless, by the code. A placer uses it only to bound how many shards one machine has letters open with, for which a count is right. It routes by the leaders' bulletins. |

## A fix of the fork that failed

`holdsMark` was made to compare a committed entry with the mark's. The spared replica then never led, in ten seeds. But it started over without pause, since that drops no committed entry.
Once the mark had passed its log it voted again, and in one seed it and the leader exchanged messages without end. With a compacted log it still led. So the change was taken out.

Such a replica holds proof of a rollback, and a fix should make that the cluster's verdict. To stop only that ledger would invite the operator to wipe the one disk with the lost history.
