# A leader whose writes in parts fail keeps the lead

- **Found by** a model that tested ledgers.
- **Showed:** After 150 s the job had no result, and the same leader. If the writes stalled, the status named no problem.
- **Steps:** Refuse or stall one leader's POST requests to S3, under a job with a result of 20 MB.
- **Cause, by reading:** `trialSizes` in `ledger/storeline.go` ends at `blob.MaxWhole`, so no trial is multipart, and all pass.
- **Fix:** After a failed write in parts, trials begin with a tiny one in parts, and end with one of two parts. A failed write of unknown size, which had started no larger trial at all, counts as one in parts.
- **Cost:** Up to two more trials after such a failure.
- **Tests:** `TestALeaderWhoseWritesInPartsFailGivesWay` and `TestALedgerAilsIfOnlyItsWritesInPartsFail`.
