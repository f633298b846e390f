# An audit that raced with `delete` blamed the store

**Found by** a model that tested the code of audits. It was suspected from the code, and shown by holding the ledger's read of the manifest. A first test, with many readers and no such hold, never hit the moment.

**Cause.** A missing manifest was always called damage. One with other bytes was never called so, and its audit ran out of patience.

**Fix.** The ledger asks again whether the job has been deleted, and otherwise names the damage in both cases.

**Test.** `TestAnAuditThatADeletionOvertakesDoesNotBlameTheStore`.
