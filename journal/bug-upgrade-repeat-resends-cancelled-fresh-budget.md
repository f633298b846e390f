# Repeating a cancelled `--fresh-budget` job of `7781b03` sent it again

**Found by** a model that tried to break earlier fixes. The repeat made a third job, and exited with 0.

**Cause.** No cancelled job counted as a command that has yet to complete.

**Fix.** One of an earlier release does, until it has its roll. One that nobody read is still sent anew, like any such job.

**Test.** The tester's script, with real owners. No test in Go cancels such a job after a grant.
