# One `--fresh-budget` command, started twice, spent two budgets

**Found by** a model that tested the customer's commands.

**How it showed.** 4 pairs of 11 made two jobs.

**Cause.** Each looked for a folder and made one under no lock, and neither opened against the lists' version.

**Fix.** A lock of the profile lasts from the look at the record until the folder is claimed. Every upload opens against the lists' version. A command's fresh budget covers only the jobs that it saw, so one that has opened since refuses it, from another profile too. The loser exits with 6.

**Test.** `TestNoSecondBudgetIsSpent/by_twin_commands` and `/by_twins_in_one_profile`.

**Cost.** A profile's submits compare their inputs one at a time. They still upload side by side.
