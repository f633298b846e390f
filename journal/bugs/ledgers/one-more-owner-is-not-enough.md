# After an outage the hold said that one more owner would be enough

**Found by** a model that tested holds.

**Cause.** If any task waited for an owner who was away, the number was the constant 1.

**Fix.** Those tasks' reads are part of [the one reckoning](../scheduler/owners-missing-is-not-enough.md), and the reason gives both. With nobody reachable the lots also counted as full, so the job was held late; they no longer do.

**Test.** `TestAddingExactlyTheOwnersThatAreMissingFinishesAJob`.
