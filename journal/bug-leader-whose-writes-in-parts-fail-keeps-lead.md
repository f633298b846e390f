# A leader whose writes in parts fail keeps the lead

- **Found by** a model that tested ledgers.
- **Showed:** After 150 s the job had no result, and the same leader. If the writes stalled, the status named no problem.
- **Steps:** Refuse or stall one leader's POST requests to S3, under a job with a result of 20 MB.
- **Cause, by reading:** `trialSizes` in `ledger/storeline.go` ends at `blob.MaxWhole`, so no trial is multipart, and all pass.
- **Open.** It was found too late for a fix to be tried.
- **Test:** `TestALeaderWhoseWritesInPartsFailGivesWay`, which is expected to fail.
