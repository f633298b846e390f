# Deleting a rerun erased its forbidden reader

- **Found by:** a model that tested who may read.
- **How it showed:** An owner whom only a rerun excluded was shown by a merge to have read it. After `delete` of the rerun the audit said `verified`.
- **Cause:** Charges do not say which run gave what, so `control` judged deleted runs by a rule of its own, with the first run's terms.
- **Fix:** A rerun that says who may read leaves a *handout* beside its charges: what it gave each enrollment, the merges that it had seen, and its findings. Later merges judge that by `Readers.Judge`, which the kernel and the dry run use too. A rerun that an earlier release archived gets its handout before it is deleted.
- **Test:** `TestEveryReportAgreesWithTheKeysThatLeft` and `TestRerunsOfAReleaseThatKeptNoHandoutsAreJudgedByTheirOwnTerms`.
- **Cost:** One more blob for each such rerun, in a new format. A run that an earlier release deleted has none. It is judged by what the charges gained, which misses a group that the same enrollment had before, and neighbouring deleted runs all go by the terms of the first of them.
