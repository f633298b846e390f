# A rehearsal's placer that could not read its copy served the real ledgers

**Found by** a model that tested restores. The store refused the placer the copy, its config still named the real ledgers, and a trial revocation was real.

**Cause.** While the proof of a shared store failed, a placer took the ledgers in its config on trust, whoever's store it was that failed.

**Fix.** It still links to them, so that their status names its trouble, but relays no call and says why. Only if the ledger could not write its trace are calls relayed, since a full store must let deletions through.

**Test.** `TestUnprovedLedgersGetCallsOnlyIfTheirOwnStoreRefusedTheProof`.

**Cost.** A placer that starts while it cannot read the store relays no call until it can. Callers go to another.

**Left.** While the real store refuses that write, a rehearsal's placer whose config names the real ledgers is taken on trust, [unless its copy shows the difference](rehearsal-while-real-store-refuses-writes.md).

What is left falls under the known issue `rehearsal-while-real-store-refuses-writes`.
