# The audit of a restored job's bundle stated a bound below what owners read

- **Found by:** the model that mended [the same for a cluster's answers](restore-shrinks-the-cap-of-a-whole-upload.md).
- **Showed:** Of a job backed up during its upload, it said that only those groups had arrived, and gave the cap's share of them as the bound.
- **Cause:** A transcript does not say why its job was cancelled, and a bundle has no status.
- **Fix:** Without a status, the conclusion claims only what the record shows. The share holds if no more arrived, and after a restore the bound is the whole cap.
- **Second fix:** A merged owner who is over that share, and within the whole cap, still made the bundle `qualified` with exit code 8, where a live audit gave 0. The cluster now [signs with the checkpoint](../ledgers/k21.md) whether a restore ended the job.
  Only a bundle from an earlier release's cluster still says "unless a restore ended the job".
- **Not chosen:** A mark in the bundle, which nobody signs, so its holder could clear a true overrun. A mark in the transcript, which earlier restores lack.
- **Test:** `TestABundleDoesNotTakeACancelledJobsRecordForAllThatHappened`, `TestOnlyTheClusterCanSayInABundleThatARestoreEndedItsJob`.
