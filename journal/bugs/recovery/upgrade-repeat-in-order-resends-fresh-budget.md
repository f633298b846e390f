# Repeating old submits in order sent a `--fresh-budget` job again

**Found by** a model that tried to break earlier fixes. An owner went from 67 to 95 of 200 documents.

**Cause.** The first repeat gave a roll to every job with those documents, and the lack of one is [what marks the second as a repeat](upgrade-advice-resends-fresh-budget-job.md).

**Fix.** Only a command with `--fresh-budget` gives such a job its roll.

**Test.** `TestRepeatingTheLastReleasesFreshBudgetSendsNothing`.

**Cost.** Once the job has its roll, that flag asks for a new job, as it always does.

[A receipt](failed-upgrade-repeat-resends-fresh-budget.md) has since replaced the roll as that mark.
