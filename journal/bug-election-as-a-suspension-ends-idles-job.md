# An election just as a suspension ends idles a job for two minutes

- **Found by:** a model that tried to break the fixes for suspensions.
- **Showed:** The ledgers restarted just after `machines unsuspend`. The job finished 126 s later in 44 reads, against 10 s and 40 reads with no restart. The limit did not rise.
- **Cause,** by the code: A new leader takes every holding for awaited, and never sees the bar. The machines have dropped their tasks, and are reminded only of those that are lost, which takes 120 s by the new leader's clock.
- **Open:** No fix was tried. A machine that says that it has no work could be reminded at once of what an earlier leader dealt it.
- **Test:** `TestKnownAnElectionAsASuspensionEndsIdlesAJob`, which is expected to fail.
