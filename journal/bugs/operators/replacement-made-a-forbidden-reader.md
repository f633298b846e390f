# Replacing an invitation made a lawful reader forbidden

**Found by** a model that tested operators' commands. After a tag was retired, the operator invited a new name with the owner's present tags and merged the two, as the manual says. A finished job's `results` and `audit` then exited with 8.

**Cause.** A merge asked every enrollment for the tags that it had when the job ended, even one that was made afterwards.

**Fix.** `directory/lawful.go` judges the owner. The enrollments that there were at its last chance of a key must have had the tags. A later one is excused those that the owner has lost since, and no other. One that an earlier merge found no fault with stays excused, even if the tag is given back to the first. The same holds while the job still runs.
An account's age is the lower of `Made` and `Named`, since a restore makes it anew. By `Made` alone, a restore would have excused an untagged owner from before the job.

**Rejected.** Asking only the enrollments that had read: a reader who is merged with an untagged owner would then give no finding. Copying the old enrollment's former tags to the new one: the register sends those only when tags change.

**Cost.** The merge command gains `by_owner`. Without it the old rule applies, so old entries keep their meaning. The merge that a restore makes of two accounts with one name still has the old rule, since it replays from the same log.
Jobs that ended between the same changes share one verdict, so a merge of a large owner does not go through it for each job.

**Tests.** `TestAnEnrollmentMadeAfterAJobIsExcusedOnlyForWhatItsOwnerHasLost` has 21 histories, and runs the lawful ones under the old command too. `TestEachJobIsClearedAsItWouldBeAlone` and `TestReplacingAnInvitationAfterATagIsRetiredMakesNoFinding`.
