# Data that changed on a worker's disk was not checked again

**Found by** a model that read the worker's code. A test then showed the worker reporting results of the changed data.

**Cause.** A file was checked only when the worker began to hold it, which may be days before a task reads it.

**Fix.** After each task the worker compares the file's identity, size and time with those at its check. If they differ it drops the result, mends the file, ends the sandboxes that read it, and runs the task again.
Rot that leaves the file's time as it was is still caught only by the other owner's result.

**Test.** `TestDataThatChangesOnTheDiskIsMendedAndReachesNoResult`, `TestAHeldFileThatIsWrittenOrDeletedIsNotIntact`.
