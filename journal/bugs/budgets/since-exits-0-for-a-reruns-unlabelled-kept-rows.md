# `--since` exited with 0 for kept documents with no label

**Found by** a model that tested the fixes to rows. `results` exited with 7 for the same rows.

**Cause.** It excused every missing row, from when it gave none.

**Fix.** Only `--partial` excuses them.

**Test.** `TestSinceTellsOfKeptDocumentsThatWaitForFinish`.
