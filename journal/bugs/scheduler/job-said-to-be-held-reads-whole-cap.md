# A job that `submit` said was held read the whole cap

**Found by** a model that tried to break [the fix for suspensions](brief-suspension-lifts-limit.md), which had caused it.

**Cause.** That fix counted suspended owners as known, also for starting a job and for raising its limit. `plan` still left them out.

**Fix.** They count only against a rise. A job starts, and a limit rises, only if the others could finish. `plan` gives its limit by the same count.
`rerun --dry-run` also refuses a margin that leaves no group for an owner, as `rerun` does.

**Test.** `TestSuspendedOwnersDoNotStartAJob`.
