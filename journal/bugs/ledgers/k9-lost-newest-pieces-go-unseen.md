# The loss of the register's newest pieces was not seen

**Found** in the project's own records, and shown by a model that tested restores: a revocation, a merge and a rerun were forgotten, and an owner passed the cap.

**Cause.** A restore knew only how far the register had come at the backup.

**Fix.** Each save records its version in `clusters/CLUSTER/life` before it is acknowledged. A restore that finds less stays closed, and names the loss.

**Test.** `TestTheLossOfTheNewestPiecesIsSeen`.

**Cost.** A read and a write of that cell for each save. If it goes back together with the pieces, as in a copy of the whole store, nothing can tell.
