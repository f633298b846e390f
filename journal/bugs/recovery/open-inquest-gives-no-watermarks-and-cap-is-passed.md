# A restore that too few owners confirmed left the next one blind

- **Found by** a model that tested restores.
- **Showed:** Five of twelve owners returned from one restore. After another, on the nightly copy, an owner read 142 groups under a cap of 100.
- **Cause:** A machine kept one watermark, so none was given while the old ones were needed. But new uploads ran meanwhile.
- **Fix:** Such a cluster gives *interim* watermarks, which a machine keeps beside the other, for four incarnations. One can prove a loss, and never counts as a witness, so a second restore does not settle the first one's question.
- **Test:** `TestAnOldStoreIsShownThoughTheLastRestoresInquestWasStillOpen`.
