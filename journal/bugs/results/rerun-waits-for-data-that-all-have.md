# A rerun waited for data that every owner had

**Found by** two models that tested reruns.

**Cause.** Only owners with budget left counted as having the data, but the number that was needed counted full owners too, and was that for the whole upload.

**Fix.** Both count the owners with budget, against the groups that this run has.

**Test.** `TestARerunDoesNotWaitForTheDataOfOwnersWhoAreFull`.
