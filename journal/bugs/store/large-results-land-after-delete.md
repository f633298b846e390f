# Large results landed after their job's deletion

- **Found by:** a model that tested the ledgers, with a store that took 4 s for each segment.
- **Showed:** `delete` of a running job exited with 0 at once. Up to three sealed segments then appeared, and stayed until the sweep.
- **Cause:** The depot cut off a segment's write when its job ended, and the store still carried it out. A deletion waited only for archives and charges.
- **Fix:** `escrow/landing.go`. A write is cut off only while its last byte has not left. Otherwise its answer is awaited, for up to 30 s, and a deletion asks every ledger whether any is. The question also closes the job's folder at that ledger, so no write can begin after the answer.
- **A wrong guess:** that the last byte leaves when the source is read to its end. A bucket's client reads a whole part before it sends any, so on a thin line a deletion would have waited for the whole transfer. The request's own trace says when it has been written.
- **Tests:** `TestADeletionWhileLargeResultsAreOnTheirWayToTheStore`, which now also demands that the first call succeed, and `TestADeletionWaitsOnlyForAWriteWhoseLastByteHasLeft`.
- **What stays:** The write of a ledger that has died, or one that the store carries out after failing it or after 30 s of silence. No wait rules those out, and the sweep removes them, as for packs.
