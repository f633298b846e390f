# Long summaries took a worker past its memory

A model that tested workers found it.

**How it showed.** A module that printed 900 KB of summary for each of 1,000 documents took a worker with `--memory 384MiB` to 898 MiB.

**Cause.** `fit` kept every document's summary until the group's end.

**Fix.** Once they pass 8 MiB, which no summaries of a size that can be declared do, they are combined, in the group's order. The runner goes over to that path at the task's own result size and those 8 MiB, and no longer at 72 MiB.

The first try failed the documents whose summaries had no room. The script's job, which used to finish, was then held, so that was dropped.

**Test.** `TestSummariesThatAreFarTooLongAreNotAllKept`.

**Cost.** For such a group, a `combine` that depends on how its inputs are batched gives another summary than under the last release.
