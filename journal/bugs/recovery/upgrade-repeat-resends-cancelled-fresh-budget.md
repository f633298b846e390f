# Repeating a cancelled `--fresh-budget` job of `7781b03` sent it again

**Found by** a model that tried to break earlier fixes. The repeat made a third job, and exited with 0.

**Cause.** No cancelled job counted as a command that has yet to complete.

**Fix.** One does, until its command has succeeded, by [the rule that replaced this fix](failed-upgrade-repeat-resends-fresh-budget.md). One that nobody read is still sent anew, like any such job.

**Test.** `TestRepeatingACancelledFreshBudgetSendsNothing`.
