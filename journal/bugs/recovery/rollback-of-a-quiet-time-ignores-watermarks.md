# A rollback of a quiet time went unseen

- **Found by** a model that tested restores.
- **Showed:** A rollback lost only a merge and the taking of a tag. The merged owner then read 155 groups under a cap of 100.
- **Cause and fix:** Those of the first row in [the unseen rollbacks](rollback-that-no-witness-saw.md).
- **Test:** `TestMachinesThatHadNoReplyProveALostDecision`.

A watermark now proves a rollback by itself, so the simulator no longer caught the plant that drops a machine's stamps at a restart. That plant now drops its watermarks too.
The simulator's cheat also kept its watermark, and so gave the rollback away. The plant that ends a muster at once was then caught only by chance. The cheat now forgets that too.
