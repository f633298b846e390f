# A ledger that a deletion passed over put the job's charges back

- **Found by:** a model that read [the fix before](deletion-misses-a-former-leaders-write.md).
- **Showed:** A ledger was cut off with a write of charges on its way. `delete` succeeded, the write landed, and the blob stayed until the next sweep, which can be an hour.
- **Cause:** A writer looked for a deletion only before its write.
- **Fix:** It looks again afterwards, also if the write failed, and removes the charges and the handout of documents that have gone. It asks the directory for up to a minute, or 5 s when it was archiving.
  The sweep still has what a ledger writes if it dies or stays cut off. No deletion can wait for that one, since a store may carry out a dead sender's write at any time.
- **Also:** The wait for a silent ledger is 3 s, so that it fits in the 4 s of one call to delete. One call between ledgers does the work of two, and a ledger that has said that it is writing is not passed over in that round.
- **Test:** `TestALedgerThatADeletionPassedOverTakesBackWhatItWrites`.
- **Tests that were replaced:** `TestADeletionWaitsForChargesThatAreBeingSaved` and `TestADeletionWaitsForChargesThatAFormerLeaderIsSaving` ran real processes, and demanded a wait even for a ledger that a starved machine had made silent.
  No limit on silence can rule that out. They now run in the simulator, whose clock stands still for a starved process. They demand the same, and that no ledger has a copy.
- **Cost:** A read of the directory for each saving of charges on request.
