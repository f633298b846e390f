# A cancelled job's module went on filling volunteers' lines

- **Found by:** a model that followed earlier testers' leads.
- **Showed:** Idle machines downloaded all 15 MB of a cancelled job's module, and threw each piece away. Another customer's job of a second took 30 s.
- **Cause:** A machine declined only the pieces of records that it no longer wanted.
- **Fix:** It declines any piece for which it has no task, of a module too. The placer needed no change.
- **The same kind:** If a task was called off while the job's next waited for the same module, that asked for all of it again, and the first transfer went on beside the second. A download now stays until its next piece, and the next task takes it over.
- **Cost:** One more piece comes after the last task has gone.
- **Test:** `TestAModulesDownloadPassesToTheJobsNextTaskAndEndsWithItsLast`.
