# On a slow store, a placer never linked to ledgers that its config did not name

**Found by** a model that tried to break the fixes for restores. At 0.7 s a request, no call got through.

**Cause.** The proof that the two share a store is three requests in a row, and was given up after 2 s.

**Fix.** It goes on in the background for 30 s, and a later dial finds its verdict. Placers that wait at one ledger share a write.

**Test.** `TestAProofOnASlowStoreGoesOnUntilItsVerdictIsHeard`.
