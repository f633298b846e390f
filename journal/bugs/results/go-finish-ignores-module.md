# `Finish` ignored `Module` without `Function`

**Found by** a model that tested the Go client and job folders. The faulty module ran, and its labels stayed.

**Cause.** `Finish`, `Rerun` and the two commands each worked out the function in their own way.

**Fix.** One function does, for all four. What is left zero stays as in the job.

**Test.** `TestFinishRunsTheModuleThatItIsGivenAndItsRowsStay`.
