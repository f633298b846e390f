# `cluster replace` and `backup` went by their last survey

- **Found by** a model that stalled ledgers under the tests of real clusters. `replace-trusts-its-last-survey` and `backup-trusts-its-last-survey`, in `scripts/bugs/recovery`, force the order.
- **Showed:** With two ledgers of three dead and the survivor frozen from the 5th second, `cluster replace` exited with 5. With two of six dead and a third frozen from the 7th, `backup` left out shards 2, 3, 4, 8, 9 and 10, where only four had no quorum.
- **Cause:** Both surveyed the ledgers for some seconds, and threw away all but the last survey. One that stalls for 1.5 s looks dead to that.
- **Fix:** `Mesh.Watch` keeps each ledger's latest answer, so a ledger is dead only if it answered none. A backup leaves out only a shard that had a quorum in none of them. A new host still checks a move for itself, with fresh answers and the marks.
- **Of the same kind:** `backup` asked for copies of recent blobs only at the ledgers that answered its one survey. Two that stalled could have both copies of an archive. It now watches until at most one is silent.
- **Cost:** A backup takes 10 s longer while two or more ledgers are dead, and so does its failure while the directory has no leader.
- **Test:** `TestABackupLeavesOutNoShardForALedgerThatStalls` and `TestAWatchKeepsTheAnswerOfALedgerThatMissesLaterSurveys`.
