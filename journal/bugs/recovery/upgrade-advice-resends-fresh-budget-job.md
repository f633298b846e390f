# The advised repeat of an old `--fresh-budget` submit sent it all again

**Found by** a model that tested upgrades, by following the changelog. An owner went from 71 to 95 of 200 documents.

**Cause.** Under that flag a complete job was passed over before `submit` saw that it lacked its roll.

**Fix.** Such a job counts as a command that has yet to complete. The first repeat adds its roll, and returns it.

**Test.** `TestRepeatingTheLastReleasesFreshBudgetSendsNothing`.

[A receipt](failed-upgrade-repeat-resends-fresh-budget.md) has since replaced the roll as that mark.
