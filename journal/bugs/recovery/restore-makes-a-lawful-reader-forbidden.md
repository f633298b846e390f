# A restore made a lawful reader forbidden

- **Found by:** a model that tested restores.
- **How it showed:** An owner was merged, tagged, read a rerun that was deleted, and lost the tag. After a restore it was a forbidden reader.
- **Cause:** `ShutOutSince` doubted the order of every merge and job from before a restore.
- **Fix:** A handout has the merges that its run had seen. For a run without one, the order is doubted only if the job came from the register. See `bug-deleting-a-rerun-erases-its-forbidden-reader.md`.
- **Test:** `TestRerunsOfAReleaseThatKeptNoHandoutsAreJudgedByTheirOwnTerms`.
