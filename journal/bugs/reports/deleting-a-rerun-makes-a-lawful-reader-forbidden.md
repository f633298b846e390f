# Deleting a rerun made a lawful reader forbidden

- **Found by:** a model that tested who may read.
- **How it showed:** A newcomer was merged, tagged, and then read a rerun. Deleting an earlier trial made it a forbidden reader.
- **Cause:** Any merge since the deleted run began counted, with the owner's exposure in all runs.
- **Fix:** A deleted run answers only for its handout. See `bug-deleting-a-rerun-erases-its-forbidden-reader.md`.
- **Test:** `TestEveryReportAgreesWithTheKeysThatLeft`.
