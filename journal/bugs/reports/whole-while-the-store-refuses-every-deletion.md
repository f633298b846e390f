# The status said whole while the store refused every deletion

Found by a model that tested the ledgers. An ended job's key stayed, and only the logs warned.

**Cause.** Only writes were watched.

**Fix.** A failed deletion stands for 30 s, or until it succeeds. If only one ledger's are refused, that one gives way.

**Test.** `TestARefusedDeletionIsNamedUntilTheNextSweep`.
