# The latest disks were put back, and later stopped for good

- **Found by** a model that tested restores.
- **Showed:** Every shard stopped as rolled back when one more machine joined.
- **Cause:** The old copy had given a machine's number that the true directory gave too. Each of the two then had a stamp that the shard kept under the other's enrollment.
- **Fix:** Only a number above the shard's own is proof. A machine whose number the directory has as another's is refused, and enrolls again. Numbers that are given during a muster follow a gap, so that a true rollback's stamps are not overwritten.
- **Test:** `TestAMachineThatEnrolledWithAnOldCopyDoesNotStopTheLatest`.
