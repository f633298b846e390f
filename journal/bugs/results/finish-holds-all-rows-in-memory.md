# `finish` and `results` held all local rows in memory

**Found by** a model that tested memory. For 600 MB of rows they took 1,426 and 1,222 MiB.

**Cause.** `finish` saved only by the clock, and each read loaded every saved result.

**Fix.** It also saves at 32 MiB. A read keeps only where each group lies in the files, whose format is the same. The script then shows 286 and 104 MiB.

**Test.** `TestFinishTakesLongLinesAndSavesThemBeforeTheyFillItsMemory`, for the saving. Only the script measures the reading.

**Cost.** While the job still runs, each save looks at all of its rows again.
