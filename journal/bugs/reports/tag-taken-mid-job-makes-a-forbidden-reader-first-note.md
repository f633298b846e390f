# A tag that was taken while a job ran made a forbidden reader

- **Found by** the model that fixed [retired tags](retired-tag-makes-a-forbidden-reader.md).
- **Showed:** Six enrollments read with the tag, lost it by one command, and were merged. The job had a forbidden reader for good.
- **Cause:** Former tags counted as of the job's end, and a running job has none.
- **Fix:** They also count as of the last version at which any of the owner's enrollments had them, since no key left after that.
- **Test:** `TestATagThatAllLoseAtOnceDuringAJobMakesNoFinding`.
- **Left:** If one enrollment keeps the tag longer, only the shard knows whether it drew meanwhile. To ask it first would race with the next draw, and so could hide a true finding. The kernel would have to date each loss of a tag in each job, also for enrollments that have read nothing, in its snapshots, archives and handouts. That was not built.
