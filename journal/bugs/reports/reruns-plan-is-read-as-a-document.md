# A rerun's plan was read as a document

**Found by** a model that read the code.

**Cause.** The output of `rerun --dry-run --json` was not among the known reports.

**Fix.** It is now.

**Test.** The last part of `TestOnlyFinishMendsTheRowsOfASplitFamily`.
