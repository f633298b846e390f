# K20: owners in league pass a wrong result

**Found** in the project's own records. **Open.**

**Why no fix is possible.** The servers cannot open a result, and it is checked only by running it again. Owners who lie only when they hold all of a task's cards are never refuted, so their record is that of honest ones.
More `--checks` make that rarer. A false claim of speed still gains up to twice an even share of retries: without any claims, a job's last tasks go to its slowest machines.

**What was tried.** No further fresh card for a machine whose result had once been refuted. Two owners in ten who always lie then passed no lie in 2,000 groups, where they pass two.
But it binds only those who get caught, and it stopped a fleet in which every machine slips now and then, so it was undone.

**Test.** `TestKnownOwnersInLeaguePassAWrongResult`, expected to fail.
