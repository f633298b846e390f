# A complete `--fresh-budget` job of `7781b03` still held back other commands

**Found by** a model that tried to break [the earlier fix](earlier-fresh-budget-job-blocks-every-other.md). One repeat of a cancelled job's command had every grown export refused for good. And an older file that shared 1 document of 100 was refused. Nothing was lost.

**Cause.** A repeat claimed the job before it was known whether it could succeed. And any file that was no newer than the job passed for one of which that release had lost rows.

**Fix.** Such a job is claimed only by a repeat that is given it. A command can be the job's own only if it has most of the job's documents.

**Tests.** `TestAClaimAloneOnAJobOfTheLastReleaseHoldsBackNoOtherCommand`, and a case of `TestAJobThatTheLastReleaseUploadedHoldsBackOnlyItsOwnCommand`.
