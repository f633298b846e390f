# A flipped bit in a copy kept a ledger down

Found by a model that tested the ledgers. The ledger exited at every start, with the advice to upgrade it.

**Cause.** The number of the copy's format was believed.

**Fix.** Any first line but the one that this release would write is damage, as is a file of the wrong size. A later format must name its files otherwise. A ledger also reads its copies through as it starts, before it counts them as in place.

**Test.** `TestACopyThatIsDamagedAnywhereIsReplacedAtTheStart`.

**Cost.** A restarted ledger is ready only once it has read its copies.
