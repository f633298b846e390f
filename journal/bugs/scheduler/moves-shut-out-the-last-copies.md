# A move shut out the last copies of a blob

**Found by** a model that read the ledgers' code, and left a test that was expected to fail. With two of three numbers moved, a blob that the store had just lost stayed lost, though an old host's disk had it.

**Cause.** A ledger that is removed hands its copies over. One whose number had moved only exited.

**Fix.** It now hands them over too, under no number, and then exits. If it cannot, its last words say to start it again. The earlier idea was to refuse the move, which would have barred every move of a majority.

**Test.** `TestAHostWhoseNumberHasMovedHandsOverTheLastCopies`.

**Cost.** An old host that reaches nobody exits some seconds later. The operator must start it once more, as the manual says.
