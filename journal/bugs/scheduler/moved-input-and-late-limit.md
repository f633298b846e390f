# A moved input could be overwritten, and a limit was taken for a job

**Found by** models that read earlier fixes.

**Cause.** `submit` noted an input's new place only if the old one was empty, so `-o` could replace a moved export once another lay where it had been. `results --wait a 30m` looked for the limit only just after the flag.

**Fix.** Every place where the input was read is kept. A last argument that is a time, and no job's name, is the limit.

**Not shown.** That Ctrl-C in the repeat of an old `submit` leaves its kept family unrecorded: 150 interruptions did not. The list is now written before the job's roll all the same.

**Tests.** `TestNoOutputReplacesAnInputOrAFileOfTheProfile`, `TestAJobThatIsNamedLikeATimeIsNotTakenForTheLimit`.
