# `--since` gave other labels than `results`

**Found by** a model that tested reruns. 40 of 50 rows differed.

**Cause.** `Since` judged a run's results itself, and never joined them to earlier or local rows.

**Fix.** Every read gets its rows from `run.outcome`. Groups that the run never settled come once, when it has ended.

**Test.** `TestEverySoundRowIsThatOfItsWholeFamilyHoweverItIsMadeOrRead`.

**Cost.** A read of a `rerun --failed` that has new rows passes over the earlier job's, and holds those of the groups in hand in memory.
