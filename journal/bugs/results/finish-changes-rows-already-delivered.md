# `finish` replaced rows that `results` had delivered meanwhile

**Found by** a model that tested the customer's commands. While `finish` ran a mended module, the job ended and `results` gave 200 rows. All had changed once `finish` saved its own.

**Cause.** A local row wins because it was there first, but `finish` looked only when it began.

**Fix.** With another module or data it looks again before each save, at the job and at its later runs, and gives way to the rows that have come.

**Cost.** That takes up to a tenth of its time. If it is interrupted, or loses the cluster, it loses what it ran since its last save.

That left a `results` that is under way during a save, which [a lock has closed](results-during-finish.md).

**Test.** `TestRowsThatCameWhileFinishRanStay`.
