# A job that few owners could run went to the whole cap, and was then held

**Found by** a model that tested the margin. Three of 25 owners had the memory, and each read the whole cap of a job that they could never finish.

**Cause.** The job started on a count of all owners, and its limit followed a count of those who fit.

**Fix.** Both use one count, and the limit rises only if owners who have shown a large enough machine could then finish. Those not yet met count only against a rise.
Without that, the limit would climb while the small machines came to the shard one by one.

**Still so.** The directory does not know what machines lend, so `plan` counts every owner, and such a job may read up to half the cap before the shard has met enough of them to hold it.

**Test.** `TestALimitRisesForUnfitOwnersOnlyIfTheRestCanFinish`.
