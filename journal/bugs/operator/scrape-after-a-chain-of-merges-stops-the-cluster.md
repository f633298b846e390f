# A scrape after a chain of merges stopped the cluster

- **Found by:** a model that tested operators' commands.
- **How it showed:** With 1,000 ended jobs and 2,500 merges into one owner, the directory answered no call from the first scrape on.
- **Cause:** To learn whether a merge could have changed an ended job, the directory went through the whole owner once for each of its merges. A scrape did that for all jobs under one hold of the lock, and then again for each job, after its own time had run out.
- **Fix:** `MergedOwners` has each owner once, in the order of its last merge. Making it takes one pass over the merges, after a merge, and it never changes. So jobs are judged against it outside the lock, where counting stops as soon as the answer is known. Under the lock a scrape makes one pass over the jobs. It sifts for at most a second, treats the rest as suspects, and begins no job after its deadline. Suspects that were read stay cleared.
- **The same mistake elsewhere:** A status's outlook, exposures, hints and a sliced job's ruling each replayed every merge into a new roster. The ruling for a lost slice, and a dry run, compared jobs with members under the lock. All use `MergedOwners` now.
- **Rejected:** Keeping each job's answer up to date as merges apply would put jobs times members into the log's apply loop.
- **Cost:** The leader keeps a second copy of the merged enrollments. A job's sketch of readers can still take a large owner for two readers, and its archive is then read once after each merge into that owner.
- **Tests:** `TestAChainOfMergesCostsAJobOnePassOverItsOwner`, `TestMergedOwnersJudgeAsAPassOverEveryMergeWould`, `TestNoJobIsReadOnceTheCallsTimeHasRunOut`.
