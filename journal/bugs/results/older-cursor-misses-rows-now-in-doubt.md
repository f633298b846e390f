# A cursor of `c84e5ac` missed rows that are now in doubt

**Found by** a model that tested the fixes to rows. `--since` exited with 0, though four rows that it had given as sound were `apart`.

**Cause.** A run's own rows count as never changing, but the upgrade changes what they are called.

**Fix.** A read from a cursor of the earlier form looks through the job once, and is stale if any row is apart or unmatched.

**Test.** `TestAnEarlierReleasesCursorIsStaleIfItsRowsAreNowInDoubt`.
