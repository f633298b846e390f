# What a Go program kept was sent by a later batch

**Found** as a lead by a model that tested the clients. No cap was passed, since those documents had no budget before.

**Cause.** `Job.Keep` takes only IDs, and the job's list had only what was sent.

**Fix.** `FinishKept` sees the texts, and saves their digests with its results. A job that opens afterwards lists them as kept, as the command's jobs do.
Groups that have not been run by then are listed by their IDs. Those count only in a batch that has one of the job's texts under its ID, so another matter that is numbered alike is not touched. `--only-new` labels them on the customer's machine.

**Test.** `TestWhatAProgramKeptIsOnRecord`.

**Cost.** `Submit` now refuses such documents in a later job, unless it has `FreshBudget`.

**Still open,** as `kept-by-a-program-after-submit`, for a `Keep` after `Submit`, and for groups listed by ID in a batch with other IDs or none of the job's texts. The cluster replaces no list, and texts that were never shown cannot be listed at all.
Refusing a late `Keep` would break programs that follow the docs of `7781b03`.

**Tried and undone.** `FinishKept` put late groups in one of the further lists that jobs of earlier releases have, and the command fetched those for programs' jobs too. The later batch then sent 10 documents, and not 20. But it cost more than the bug, which passes no cap:

- Nothing tells which jobs have such a list. So every submit asked the cluster once for each job of every program, one after another, for ever, and any of those calls could stop it.
- `FinishKept`, which is documented to need no cluster, needed one.
- Groups that were kept and not run were still sent. The cluster replaces no list, so none could follow a second `Keep`, and a program's own `Submit` does not read those lists.
