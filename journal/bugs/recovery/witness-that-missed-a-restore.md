# A witness that had missed a restore refused every later one

**Found by** a model that tested the witness. It dropped the witness, restored the cluster, and named the same witness again.
From then on `restore` called the cluster's own store an old copy, and `rotate-secret` exited with 5.

**Cause.** The witness is asked about every incarnation that the store knows. The first one's mark there said that it had left, which for a living one means that the store is behind.
No restore had put a tombstone over it.

**Fix.** An incarnation has ended if the witness says so, or if the store has its tombstone at or past the witness's mark. That also covers a witness that was down when it was dropped,
whose stale mark would have refused restores once the old logs were deleted. A mark that was released proves nothing about the end of its log.

The same model then restored with `--register-lost` on an old copy. The cluster was whole, and its store was still called an old copy for as long as it had the first incarnation's short log.
An ended incarnation is now not judged again once a later one has opened after it, since that has taken in its log or written off the rest.

**Tests.** `TestAWitnessThatMissedARestoreCanBeNamedAgain` and `TestALossThatARestoreHasWrittenOffMakesNoOldCopyOfTheStore`.
