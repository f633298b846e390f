# A folder that lacked `reading` let a rerun split families

**Found by** a model that tested copies of folders.

**Cause.** The file's lack was taken for an earlier release's job.

**Fix.** A job's course says that it has the file. `results`, `rerun` and `finish` report its lack, and the same `submit` puts it back. Earlier jobs do not say so.

**Test.** `TestAFunctionOfWholeFamiliesIsNotRunOnFilesThatWereJoinedUnasked`.
