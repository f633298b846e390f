# Doubted rows were verified once a trial was deleted

- **Found by:** a model that tested who may read.
- **How it showed:** A merge put rows in doubt that `rerun --failed` took from the first run. Deleting a trial between the two turned `qualified` into `verified`.
- **Cause:** The audit walked back by predecessors, and stopped at the first deleted run.
- **Fix:** It also fetches the runs that the rows come from, and takes any further doubt about them from the status.
- **Test:** `TestRowsStayInDoubtWhenARunBetweenIsDeleted`.
