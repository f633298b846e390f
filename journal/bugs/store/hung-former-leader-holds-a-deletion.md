# A former leader whose disk hung held a job's deletion

- **Found by:** a model that tested the ledgers, with a disk that froze during an archive's write. It was new in `4d3c2511`.
- **Showed:** `delete` exited with 5, and removed nothing, until the disk thawed.
- **Cause:** A write counted until it returned, also after it had been cut off. Calls to a disk ignore contexts.
- **Fix:** A write counts for 10 s after it is cut off, by the end of its ledger's lead or by a deletion. Its ledger is then passed over as a silent one is, and takes back what it wrote.
- **Test:** `TestAWriteThatHangsHoldsADeletionOnlyUntilSoonAfterItIsCutOff`.
