# An emptied manifest ended every audit

Found by a model that tested the ledgers. `audit` exited with 1, though the spare was whole.

**Cause.** The spare was read only if the manifest was missing.

**Fix.** It is read whenever the manifest fails or does not match its hash, by every reader in a ledger but the one that admits a job.

**Test.** `TestADamagedManifestIsReadFromItsSpare`.
