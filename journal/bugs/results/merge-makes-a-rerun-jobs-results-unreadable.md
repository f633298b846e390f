# A merge made a large job's runs unreadable

- **Found by:** a model that tested who may read.
- **How it showed:** After a merge showed a forbidden reader in four large runs, every command exited with 5.
- **Cause:** A status reads every run's archive within 5 s. One with a finding was never kept, and each archive held its place for 2 s, so every try began again.
- **Fix:** Statuses are kept with their findings, within a bound on bytes, even if the caller has left. An archive that was loaded only for its status gives way at once. Recounts of deleted runs outlast their calls too.
- **Test:** `TestRetriesGetThroughMoreStatusesWithFindingsThanFitOrLoadInTime`.
- **Cost:** Statuses take up to 8 MB and a sixteenth of the memory for reading archives.
