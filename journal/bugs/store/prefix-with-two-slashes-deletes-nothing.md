# With two slashes in the prefix, nothing was ever deleted

**Found** by a model that tested the blob store on SeaweedFS.

**Cause.** SeaweedFS tidies the path of a write but not the prefix of a listing, so every listing was empty. A ledger's trial had no listing.

**Fix.** A ledger's trial must find its own cell in a listing, and `init` refuses such a prefix. A running cluster keeps its prefix if the trial passes, since on Amazon tidying it would name other objects.

**Test.** `TestAStoreWhoseConditionsRaceOrWhoseListingsAreEmptyIsRefused` and `TestALocationThatStoresWouldMisreadIsRefused`.
