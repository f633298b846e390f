# After the way back, a restore with `--register-lost` stops a customer's submits

**Found by** a model that tried a backup of the abandoned upgrade. Without the flag, [the earlier fix](way-back-then-restore-blocks-every-submit.md) covers that backup too.

**Cause.** The way back takes later lists out of the store. A waived register does not show that the cluster has served without them, so they count as lost (`control/inherit_lists.go`).

**Fix.** The flag only permits a loss. What counts is whether the register still has a whole piece of the incarnation that ran last, since that shows which lists it served without (`ForgottenLists` in `register/returned.go`).

**Tests.** `TestAWaivedRestoreDropsAListThatTheClusterHasServedWithout`, `TestNoListIsForgottenIfTheLastIncarnationsWholePieceIsLost`.

**Cost.** None. If that piece is gone, or the abandoned upgrade's are, the list counts as lost. Dropping it then could give a second budget to the documents of one that truly is.
