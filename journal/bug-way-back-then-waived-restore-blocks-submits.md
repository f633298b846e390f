# After the way back, a restore with `--register-lost` stops a customer's submits

**Found by** a model that tried a backup of the abandoned upgrade. Without the flag, [the earlier fix](bug-way-back-then-restore-blocks-every-submit.md) covers that backup too.

**Cause.** The way back takes later lists out of the store. A waived register does not show that the cluster has served without them, so they count as lost (`control/inherit_lists.go`).

**Open.** Nothing was tried. Dropping them regardless would give a second budget to the documents of a list that is truly lost.

**Test.** The script of this name in `internal/lab/knownbugs`, which is expected to fail.
