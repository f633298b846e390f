# A repeat of an old `--fresh-budget` submit that failed once sent the documents again

**Found by** a model that tried to break the fixes for kept families. The repeat exited with 5 while the store took no list, and the same command then made a second job. An owner went from 56 to 98 of 200 documents, at a cap of 80.

**Cause.** `submit` told a repeat from a new request by the state of the job: an unfinished upload, or a missing roll. A command can fail after that state is whole, so this was the fourth such bug.
The same rule also gave a second job after Ctrl-C or a time limit in `--wait`, for the same documents in another order, and at the second repeat of a cancelled job.

**Fix.** A job belongs to its `--fresh-budget` command until that has exited with 0, which a receipt in its folder records last of all. A missing or damaged receipt means that it has not.
The command is known by its documents, terms and name, and not by its groups.

**Not done.** Never making a second job for the same command would be simpler, but `7781b03` documents that the flag sends anything, and scripts repeat it on purpose.

**Cost.** If such a job is cancelled after owners have read it, its command exits with 6 until it has another `--name` or the job is deleted. Identical commands that run at the same time share a job.

**Tests.** `TestAFreshBudgetIsGivenOnceWhereverItsCommandWasInterrupted`, `TestAFreshBudgetIsGivenAgainOnlyAfterItsCommandHasSucceeded`, `TestRepeatingACancelledFreshBudgetSendsNothing`.
