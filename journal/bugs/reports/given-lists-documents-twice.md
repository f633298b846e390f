# `given` listed documents twice

**Found by** a model that tested reruns. That was so after a rerun was cancelled as it took the earlier charges.

**Cause.** A run without a record left its groups in the answer, and the earlier run's were appended.

**Fix.** Such a run adds nothing.

**Test.** `TestARerunThatHasOnlySomeOfItsChargesAddsNothingToWhatWasGiven`.
