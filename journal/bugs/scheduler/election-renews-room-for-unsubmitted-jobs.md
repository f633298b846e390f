# Each election renewed the room for unsubmitted jobs

- **Found by:** a model that tested quotas.
- **How it showed:** A new leader allowed another 1,000 GiB of data for jobs that were never submitted.
- **Cause:** The count was in the leader's memory. Its first sweep relearned the tickets, but calls did not wait for that, and data had no note.
- **Fix:** Data leaves a note beside the tickets'. A leader reads all notes before it gives any room.
- **Test:** `TestTheBoundOnUnsubmittedDataOutlastsAnElection`. The known issue's test made a new `Room` with no store, and so could never pass.
- **Cost:** One empty blob for a job with data, and one listing before a new leader's first ticket.
