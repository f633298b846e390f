# One cut-off ledger with a slow clock shut every placer out

**Found by** a model that tried to break the fixes for servers. Ledger 1 restarted two days behind, and cut off from the other ledgers but not from the placers. Each placer's next certificate had already expired, so the sound majority refused it, and the cluster served nothing until ledger 1 was killed. `7781b03` does the same.

**Cause.** A ledger that has heard no other clock dates certificates by its own, and a placer took the first answer, in a fixed order.

**Fix.** Such a ledger marks its answer, and the placer asks on. If every answer is marked, it takes the certificate that ends last, or keeps its own if that ends later still. This also stops a lone ledger with a fast clock from handing an honest placer a long certificate while others answer.
Refusing was no choice: a placer must start with one ledger up. Nor can the placer judge by its own clock, which may be the wrong one.

**Test.** `TestALedgerThatGoesByItsOwnClockIsAPlacersLastResort`.

**Cost.** While the first ledger has heard no other, a placer's start takes up to 3 s more for each other ledger that is silent. The mark is an HTTP header, which `7781b03` neither sends nor reads.
