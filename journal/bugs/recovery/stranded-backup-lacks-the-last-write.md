# A backup of rolled-back ledgers lacked each log's last write

- **Found by** a model that read the code. `scripts/bugs/recovery/stranded-backup-lacks-the-last-write` then showed it on real processes.
- **Showed:** Ledgers and store ran on from an old copy. The operator put back the latest disks, backed them up and restored. The owner who had been invited last was gone, and every command had exited with 0.
- **Cause:** A disk learns that an entry is committed only with its next write. The backup took the replica that had applied most, and that applies only what it knows to be committed.
- **Fix:** The backup does what a new leader would. It asks each halted replica how far its log goes, takes the one that would win an election, and runs it to its end. The ledger sends its state and the commands after it, and the command applies them, so no ledger's own machine ever sees an entry that may not be committed. An estranged replica's `applyRest`, which served only the old rule, is gone.
- **Of the same kind:**
  - One estranged replica that answered a survey stood for its group, though the two that missed it had more. The backup now waits for them. If they stay silent it saves what it has, names them, and exits with 1.
  - A voter on an older disk, which is not estranged and so has no halt, kept the group from counting as stranded. A group with no leader and any replica that has halted for a rollback now does.
- **Rejected:** Syncing the commit index before each answer costs a second sync on every commit. Counting the disks that hold an entry proves nothing, since they may be of any age.
- **Cost:** The backup may have a last command whose caller never had an answer, as after any election. Ledgers have one more call between them, `log-reach`, and `stranded` has another body. No release had that.
- **Test:** `TestABackupOfStrandedDisksHasTheirLastWrite`, `TestABackupOfStrandedDisksAwaitsOrNamesEveryLedger` and `TestTheFurthestLogIsTheOneThatWouldWinAnElection`.
