# `--partial` excused labels in doubt

**Found by** a model that tested the customer's commands. `results --partial` exited with 0 with unchecked rows.

**Cause.** It excused every kind of problem.

**Fix.** One function turns a tally of rows into the exit code, and `--partial` excuses only missing ones.

**Test.** `TestARerunHasTheDoubtsAboutTheRowsThatItTakesOver`, `TestEveryCommandTellsOfAKeptDocumentThatFailed`.

**Its script** fails its set-up now and then, by the draw: it needs a group that both merged owners ran. Of 250 runs, ten had just one such group, and one had no label in doubt.
