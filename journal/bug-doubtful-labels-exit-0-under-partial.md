# `--partial` excused labels in doubt

**Found by** a model that tested the customer's commands. `results --partial` exited with 0 with unchecked rows.

**Cause.** It excused every kind of problem.

**Fix.** One function turns a tally of rows into the exit code, and `--partial` excuses only missing ones.

**Test.** `TestARerunHasTheDoubtsAboutTheRowsThatItTakesOver`, `TestEveryCommandTellsOfAKeptDocumentThatFailed`.
