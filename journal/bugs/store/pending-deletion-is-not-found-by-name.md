# A pending deletion was not found by its job's name

- **Found by:** a model that tested the ledgers.
- **Showed:** After `delete NAME` had exited with 5, the same command exited with 4, "you have no job", while the blobs were still there.
- **Cause:** The cluster forgets the name when it takes the deletion on, and the command removes the job's folder then.
- **Fix:** The profile keeps what the job was called in `deleting/ID`, until a `delete` of it succeeds. Another profile needs the ID, which the error gives.
- **Test:** `TestAPendingDeletionIsStillFoundByItsJobsName`.
- **Wrong guess:** A call that lists pending deletions. The directory has no name for them.
