# `-o` replaced a file that came at the last moment

**Found by** a model that tested output files. Another program lost its file in 7 of 300 tries.

**Cause.** A rename replaces whatever has come since the check. And `results --overwrite` did not know the job's input.

**Fix.** A free name is taken by a hard link. If that fails the name is checked again before the rename, so a file system with no links keeps the short race. A job notes its input's path and size, and its results never replace that file.

**Test.** `TestAFileThatComesJustAfterTheLastLookStays` and `TestResultsNeverReplaceTheJobsInput`.
