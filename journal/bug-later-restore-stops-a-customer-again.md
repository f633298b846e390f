# A later restore stops a customer again

- **Found by** the recorder, with seed 9403.
- **Showed:** Three customers were stopped after a restore on an old store, as they should be. A minute later the cluster was restored on its live store, from a backup that was older than those stops. All three were stopped again.
- **Cause:** The register keeps `ListsLost`, but only the directory has `Warned`.
- **Open.** No fix has been tried. `History` could carry the customers who were told of its loss.
- **Test:** `TestALaterRestoreStopsNoCustomerAgainForTheSameLoss`, which is expected to fail.
