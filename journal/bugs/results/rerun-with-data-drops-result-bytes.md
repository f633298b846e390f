# `rerun --data` dropped `--result-bytes`

**Found by** a model that tested the Go client and job folders. All documents failed as too large, at the price of a run.

**Cause.** Both sizes were taken from the module again.

**Fix.** The job's own module is asked what it declares, which shows what the customer chose, and that stays. Keeping a lower size for a module that is named anew was tried first, and failed the rerun that mends too tight a size: such a module gets at least what it declares.

**Test.** `TestARevisionKeepsWhatItDoesNotChange`.

**Cost.** A revision starts the job's module once more.
