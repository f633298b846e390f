# An export that `73d01d6` sent got a second budget once it was edited

**Found by** a model that checked the manual's caveats on real processes.

**How it showed.** Only the hour in each mail's date had changed. One owner was given up to 141 of 200, under a cap of 100.

**Cause.** Such a list cannot tell an edited text from another matter's, and its IDs counted only if some text still matched.

**Fix.** Its IDs always count. The refusal names `--same-matter JOB` and `--other-matter JOB`. The second waives only the IDs, so a text that the list does know still stops the submit. Programs have `JobOptions.OtherMatters`.

**Test.** `TestAnOlderListThatCannotTellCountsItsIDs`, `TestNoSecondBudgetIsSpent/on_an_older_export`.

**Cost.** Another matter with such a job's IDs needs the flag. The tests that required it to go without one now require that nothing but its IDs is known.
