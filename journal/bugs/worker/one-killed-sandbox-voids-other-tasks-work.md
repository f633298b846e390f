# One killed sandbox voided other tasks' work

**Found by** a model that tested workers. A sound call that had run to its end began again.

**Cause.** A sandbox's fault has its data checked, and to be in doubt counted as having changed.

**Fix.** A call waits for that check. It stands if the file was untouched and needed no mending.

**Test.** `TestWorkOutlastsADoubtOnlyIfItsDataWasRight`.
