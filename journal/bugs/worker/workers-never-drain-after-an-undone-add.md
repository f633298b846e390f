# Workers never drained after an undone `cluster add`

- **Found by** a model that tested the operator's tools.
- **Showed:** An idle worker was still draining after 90 s.
- **Cause:** It wrote to every number up to the highest, and waited for the abandoned shards to answer.
- **Fix:** The reply to a heartbeat names them, and the worker drops its letters. That word is the directory's, so no placer can forge it.
- **Test:** `TestAWorkerDrainsAfterAnAddWasUndone`.
