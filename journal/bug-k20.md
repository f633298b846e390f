# K20: owners in league pass a wrong result

**Found** in the project's own records. **Open.**

A result is checked only by running it again, so a quorum that agrees on a lie cannot be told from an honest one. More `--checks` make that rarer.
A false claim of speed still gains up to twice an even share of retries: without any claims, a job's last tasks go to its slowest machines.

**Test.** `TestKnownOwnersInLeaguePassAWrongResult`, expected to fail.
