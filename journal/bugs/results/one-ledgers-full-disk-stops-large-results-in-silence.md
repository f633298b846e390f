# A leader's full disk stops large results in silence

- **Found by:** a model that tested slow lines, slow stores and large transfers.
- **Showed:** A job had no result after 100 s and no reason, and the cluster was called whole.
- **Cause:** The spool refused each chunk and told nobody.
- **Fix:** The job's status, the cluster's status and the log name the disk. The job's attempts are not lost meanwhile.
- **Test:** `TestADiskThatCanNeverTakeAnUploadIsNamedWhileThatLasts`, `TestResultsThatTheLedgerKeepsWaitingAreNeverLost`.
- **Not done:** The ledger keeps the lead, so the job waits until the operator makes room or stops that ledger.
