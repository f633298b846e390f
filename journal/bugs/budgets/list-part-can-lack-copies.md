# A part of a list could lack its copies

**Found by** a model that read the ledgers' code, and left a test that was expected to fail. A part whose write had lost its answer was acknowledged with no copy when the customer sent it again, sealed anew.

**Cause.** `Create` copies a blob that exists only if it has the same bytes. And no rule called an abandoned upload's list unwanted, so a ledger that was away wrote it back.

**Fix.** `escrow.Store.Ensure` copies what the store has. If that is empty or zeroed it stores the new bytes, where the blank had been acknowledged too. `Unwanted` covers this incarnation's lists of abandoned uploads.

**Tests.** `TestABlobWhoseRepeatHasOtherBytesIsCopied` and `TestOnlyThisIncarnationsListOfAnAbandonedUploadIsUnwanted`.

**Wrong guess.** To replace any part that is a prefix of the new one, as a cut one is. Whoever has a reissued token could then spoil a list by adding to it.
