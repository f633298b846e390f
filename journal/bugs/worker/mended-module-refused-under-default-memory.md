# A mended module was started under the default memory

**Found by** a model that tested the Go client and job folders. `finish` and `rerun` refused a module that needs 300 MiB, in a job that has 512.

**Cause.** The commands loaded it before they put the job's limits back.

**Fix.** They pass on only the flags that were given, and [the client](../results/go-finish-ignores-module.md) starts it under the job's limits.

**Test.** `TestAMendedModuleStartsUnderTheJobsLimits`.
