# A salvage said nothing of a shard whose log file was gone

**Found by** a model that tried to break the fixes for restores. The restore lost 175 labels that other disks held.

**Cause.** A snapshot with no log passed for a log that was short.

**Fix.** The salvage names a copy that has seen its group's mark and has no log. The loss of only the last of several files still looks like a disk that lagged.

**Test.** `TestASalvageMissesTheLogOfAGroupThatHasRun`.
