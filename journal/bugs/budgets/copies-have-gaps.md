# An archive was called lost while a frozen ledger had it

Found by a model that tested the ledgers. `results` exited with 1 while one holder was frozen and the other had a new disk.

**Cause.** An emptied ledger's answer counted as proof that it had never had a copy.

**Fix.** A ledger says that it is unsure until it has heard every other since its start, and found no blob short. Unsure and silent ledgers count together as possible holders.

**Test.** `TestAnEmptiedHoldersWordDoesNotShowThatABlobIsLost`. The script can now pass for another reason too: if both ledgers hold the directory, that waits for the frozen one.

The first try let every restarted ledger delay every question, which cost a write 3 s beside a frozen ledger. Only reads of a missing blob, and ledgers with no folder of copies, do so now.

**Cost.** With one ledger dead and another restarted since, a blob that is truly lost reads as unavailable until the dead one is replaced.
