# A ledger that a rollback spared returned to a second history

- **Found by** a model that read the replicas' code, and shown in their simulator.
- **Showed:** Two ledgers and the store went back and ran on. The third returned with a longer log and took the lead, and nothing said that there had been a rollback.
- **Cause:** A replica took any mark or entry at or below its commit index for one of its own.
- **Fix:** It compares each committed entry that it hears of, from the mark or a leader, with those that it has committed. If no log can have both, it falls silent and keeps its disk, and its ledger has the directory give the verdict. A salvage keeps a verdict that is on any of its disks, since the furthest may be the spared one.
- **Compacted logs** may have nothing left to compare, and one side then sends a snapshot. A ledger gives the same verdict if that lacks the directory's version that it had, or a number that a machine had spent. The state that was replaced is gone, but for what the store has of it.
- **Tests:** `TestAReplicaThatARollbackSparedReturnsToASecondHistory`, `TestALedgerThatARollbackSparedProvesItWhenItReturns`, and for the directory's snapshots `TestOnlyASnapshotOfAnotherHistoryIsProofOfARollback`.
- **Wrong guess:** [The first try](../../leads-on-ledgers.md#a-fix-of-the-fork-that-failed) had the replica start over, which drops no committed entry.
