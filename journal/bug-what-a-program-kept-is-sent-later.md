# What a Go program kept was sent by a later batch

**Found** as a lead by a model that tested the clients. No cap was passed, since those documents had no budget before.

**Cause.** `Job.Keep` takes only IDs, and the job's list had only what was sent.

**Fix.** `FinishKept` sees the texts, and saves their digests with its results. A job that opens afterwards lists them as kept, as the command's jobs do.
Groups that have not been run by then are listed by their IDs. Those count only in a batch that has one of the job's texts under its ID, so another matter that is numbered alike is not touched. `--only-new` labels them on the customer's machine.

**Test.** `TestWhatAProgramKeptIsOnRecord`.

**Cost.** `Submit` now refuses such documents in a later job, unless it has `FreshBudget`.

**Still open,** as `kept-by-a-program-after-submit`, for a `Keep` after `Submit`, and for groups listed by ID in a batch with other IDs or none of the job's texts. The cluster replaces no list, and texts that were never shown cannot be listed at all.
Refusing a late `Keep` would break programs that follow the docs of `7781b03`. The further lists that jobs of earlier releases have could hold late groups, but nothing tells which jobs have one, so every submit would ask for each job of every program, for ever.
Nor could such a list follow a second `Keep`. That was not built, since no cap is passed.
