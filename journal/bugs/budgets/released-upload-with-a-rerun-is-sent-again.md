# After two restores, documents that a rerun had read were sent again

**Found by** a model that tested restores. One owner was given 75 of 100, whose cap was 50.

**Cause.** A backup had a release that the register lacked, and a restore kept it whatever runs it then inherited.

**Fix.** A release records how many runs it covers, and is void if a restore finds more. A restore also drops those of its backup's releases that the register lacks, in case the rerun's record is lost.
A release still does not wait for the register: the job that rests on it does.

**Tests.** `TestAReleaseIsVoidOnceAnotherLifeHasRunTheUploadAgain`, `TestAReleaseThatCoversEveryRunOutlastsARestore`.
