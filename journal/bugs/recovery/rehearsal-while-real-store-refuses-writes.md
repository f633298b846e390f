# While the real store refused writes, a rehearsal's placer relayed calls to the real ledgers

**Found by** the model that made [the fix before](rehearsal-placer-denied-its-copy-serves-real-ledgers.md), as what that left. On real processes, a trial revocation was real.

**Cause.** Only a write proves a shared store, and a ledger that could make none was taken on trust, so that a full store lets deletions through.

**Fix.** A read can still show a difference. The ledger names the ledgers that it knows, and the placer compares those with the list in its own store, which a rehearsal rewrites as it opens (`postsOthers` in `setup/witness.go`).
If they have none in common, it relays no call and says why. A list that is absent, unreadable or only partly out of date changes nothing.

**Test.** `TestALedgerThatCannotWriteIsNotTrustedByAStoreThatListsOnlyOthers`. On real processes the trial revocation no longer arrives, and one through a real placer that started meanwhile still does.

**Cost.** One more read for each proof that fails. If a true restore at new addresses has never been able to write, callers hear of that from the placer, and not from the ledgers.

**Left.** Until the rehearsal's ledgers have opened, its copy is the same as the real store, and a placer that cannot read it learns nothing. Refusing then would stop deletions on a full store.
`TestKnownLedgersWhoseStoreRefusesTheProofGetARehearsalsCalls` is expected to fail.
