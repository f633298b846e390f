# A restore on an empty store left the old cluster alive

**Found by** a model that tested restores. A site with ledgers and store went down, and the cluster was restored elsewhere on an empty store, with the same witness.
When the site came back both clusters served, and an owner whom the new one had revoked was active in the old.

**Cause.** A restore ends the earlier incarnations at the witness, but took their names from the store's receipts. An empty store has none, and an old copy lacks the later ones.

**Fix.** The witness is listed too. Ledgers had that right already.

**Not chosen.** Carrying the config's incarnation into the restored one names only one, and the safe copy of a config may be old.
The check for an old copy still goes by the store's names alone. A trial restore on a copy leaves a mark at the witness, which would make the real store look old for good.

**Test.** `TestARestoreOnAnEmptyStoreEndsTheEarlierLedgersAtTheWitness`.
