# `Rerun` with a module dropped the job's limits

**Found by** a model that tested the Go client and job folders. A whole run of reads was spent on failures at the default memory.

**Cause.** The limits were cleared along with the sizes.

**Fix.** [One function](go-finish-ignores-module.md) revises a job's, and keeps them.

**Test.** `TestARevisionKeepsWhatItDoesNotChange`.
