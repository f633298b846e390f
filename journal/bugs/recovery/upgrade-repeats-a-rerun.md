# A `rerun` of `7781b03` ran again when it was repeated after the upgrade

**Found by** a model that tested the customer's commands. The job had `--result-bytes 100`, and the repeat spent a further run's reads.

**Cause.** A rerun is found by its terms, and a fix changed those that a command gives: the job's sizes and limits are now carried over to a module that is named.

**Fix.** Where a size or a limit was not asked for, a run of an earlier release also matches with the one that the release would have given. One whose folder is elsewhere is refused likewise.

**Cost.** If such a run was given the module's own size or a usual limit by a flag, the same command without the flag returns it. Giving the job's, or another `--name`, makes a new run.

**Test.** `TestARerunOfTheLastReleaseIsFoundThoughItsSizesWereOthers`.
