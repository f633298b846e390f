# New shards never started if a number moved meanwhile

- **Found by** a model that tested the operator's tools.
- **Showed:** They were still being made 90 s after all ledgers were up.
- **Cause:** Members created them with different addresses.
- **Fix:** A move abandons the half-made shards of its ledger, as a removal does.
- **Test:** `TestAShardIsGivenUpIfAMemberMovesBeforeItIsMade`.
- **Cost:** The cluster has fewer shards until the next `cluster add`.
