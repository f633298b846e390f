# What a Go program kept was sent by a later batch

**Found** as a lead by a model that tested the clients. No cap was passed, since those documents had no budget before.

**Cause.** `Job.Keep` takes only IDs, and the job's list had only what was sent.

**Fix.** `FinishKept` sees the texts, and saves their digests with its results. A job that opens afterwards lists them as kept, as the command's jobs do.

**Test.** `TestWhatAProgramKeptIsOnRecord`.

**Cost.** `Submit` now refuses such documents in a later job, unless it has `FreshBudget`.

**Still open** for groups that are run only after `Submit`, since the cluster replaces no list. The further lists that jobs of earlier releases have could hold them, but nothing tells which jobs have one:
every submit would ask for each job of every program. That was not built. It is the known issue `kept-by-a-program-after-submit`.
