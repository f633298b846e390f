# A job that few owners could run went to the whole cap, and was then held

**Found by** a model that tested the margin. Three of 25 owners had the memory, and each read the whole cap of a job that they could never finish.

**Cause.** The job started on a count of all owners, and its limit followed a count of those who fit.

**Fix.** Both use one count, and the limit rises only if owners who have shown a large enough machine could then finish. Those not yet met count only against a rise.
Without that, the limit would climb while the small machines came to the shard one by one.

Such a job still read up to half the cap before the shard had met enough small machines to hold it. Now a job that needs more than the least that a worker lends deals nothing until those who have shown the memory could finish it.
The shard calls the owners to find out, and holds the job after two minutes in which none is added.

**Cost.** Such a job starts only when the last owner that it needs has come, where it used to go as far as it could. A new leader has to meet them again.

**Later.** `plan` still counted every owner, which [was mended too](../reports/plan-counts-unfit-owners.md).

**Tests.** `TestALimitRisesForUnfitOwnersOnlyIfTheRestCanFinish` and `TestAJobReadsNothingUntilEnoughOwnersHaveShownTheMemory`.
