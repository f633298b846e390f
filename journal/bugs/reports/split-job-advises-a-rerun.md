# A job with split families advised a rerun that is refused

**Found** from a lead of a model that tested this round's fixes, and confirmed by reading the code.

**Cause.** The advice for rows in doubt said that `rerun --failed` mends them all. Only `finish` sees a split family whole.

**Fix.** The advice names that exception.

**Test.** `TestARerunIsNotPromisedToMendASplitFamily`.
