# A folder without `kept` gave a quarter of the rows

**Found by** a model that tested the Go client and job folders. `results` wrote 100 of 400 rows and exited with 0.

**Cause.** A missing file was taken for an empty one.

**Fix.** `job.json` counts the kept groups from the start, and an older folder's local results show that it had some. `submit` puts the file back.

**Test.** `TestSubmitPutsBackWhateverAJobsFolderLacks`, `TestLocalResultsNeverReplaceEachOther`.
