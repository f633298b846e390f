# A cluster of 64 ledgers could replace none

- **Found by:** a model that tested the stated limits.
- **How it showed:** `cluster replace` of a dead ledger said that a cluster has at most 64.
- **Cause:** The ledger that was leaving counted toward the limit.
- **Fix:** The limit counts those that stay, also when a leaving one is taken back. As many again may be leaving.
- **Cost:** A layout can list 128 ledgers.
- **Test:** `TestTheLargestClusterCanReplaceEveryLedgerAndAddNone`.
