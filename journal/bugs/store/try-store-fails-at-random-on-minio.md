# `try-store` rejected a sound MinIO in one run of three

**Found** by a model that tested the blob store.

**Cause.** MinIO closes the connection after it refuses a condition, and the trial's next write went out on it with no repeat.

**Fix.** Each step of the trial is repeated until the store has answered it, for at least three tries and 2 s. A 409 no longer makes the ledger change how it writes ETags.

**Test.** `TestPassingTroubleIsNoVerdictAndCostsATrialLittleTime` and `TestAConflictDoesNotChangeHowETagsAreWritten`.
