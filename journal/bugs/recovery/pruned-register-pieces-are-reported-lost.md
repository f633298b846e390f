# After a salvage, the store was blamed for pieces that the ledgers had pruned

- **Found by** a model that tested the operator's tools.
- **Showed:** Three ledgers were stopped in turn, salvaged and restored. They warned that the store had lost about four pieces of the register, and wrote them back.
- **Cause:** Each handover has the next leader save a whole piece, and prune. A ledger that has stopped keeps its copies of what is pruned, and the salvage took every disk's. The restored ledgers checked those before their own first pruning.
- **Fix:** A salvage leaves a piece that a whole one among its copies has replaced, by the rule of the pruning.
- **Second cause:** A warning was left in 3 runs of 11. Each leader sealed the two pieces after the gap anew, and a whole piece of the same version, so copies and store had different bytes under one key. A leader now puts the stored bytes again, if they say the same.
- **Tests:** `TestASalvageLeavesThePiecesThatAWholeOneHasReplaced` and `TestALaterLeaderChangesAPieceOnlyIfItIsDamagedOrDiffers`.
- **Cost:** Three reads by each new leader of the directory. If one takes over a second the piece is sealed anew, and the warning can still come.
- **Wrong guess:** That the salvage only had to take the newest of the differing copies. 8 runs of 24 still warned.
- **Not taken:** To call a piece unwanted whenever the store lists a later whole one. That one may have no copy yet, and the store may still lose it.
