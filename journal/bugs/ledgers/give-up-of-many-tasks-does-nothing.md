# `resume --give-up` of over 400,000 tasks gave up none

**Found by** a model that tested large jobs.

**Cause.** All of the policy's commands went into one entry. The log refused one over 8 MiB, the policy was replaced, and the call had already succeeded.

**Fix.** Commands wait in an outbox, and an entry takes about 1 MiB of them. That covers a plain `resume` and a merge's rechecks too, since every review of a task may start a new entry's worth.
The end of the hold is the last command, and the call [waits for it](resume-lost-at-new-leader.md).

**Test.** `TestMoreTasksAreGivenUpThanOneEntryHolds`.
