# One machine's word on its times kept the others from drawing

**Found by** a model that tested altered machines. A job of seconds took minutes.

**Cause.** A job's first 64 times were taken unchecked, and later ones were bounded by what those had inflated.

**Fix.** A time counts as no more than its task was out. A machine can keep a task to make that long, so a time of over four times the other reader's counts in full only once for each machine and job. A claim of speed is bounded likewise. Once [proved enough](../../false-times.md) to hold up a small job, and that rule has gone.

**Not chosen.** Always going by the quicker reader. A few very quick machines would then make everybody late.

**Test.** `TestOneMachinesWordOnItsTimesHoldsUpNoJob`.
