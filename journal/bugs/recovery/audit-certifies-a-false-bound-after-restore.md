# The audit of a job that a restore had ended certified a false bound

**Found by** a model that tested restores. It said "No owner could read more than 15 documents" where one had been given 325. Only a later finding said that the record was incomplete.

**Cause.** The conclusion, and the figure in documents, took the record for all that was given out. After a restore it ends at the backup.

**Fix.** With an incomplete record, the conclusion says that its figure may be too low, and no bound is given in documents or over several jobs (`audit/allruns.go`, `cli/audit.go`, `cli/matter.go`).

**Tests.** `TestTheAuditOfAJobThatARestoreEndedGivesNoBound`, `TestAMatterWithALostRecordGetsNoBound`.

**Cost.** Such an audit's JSON has no `exposure`. The verdict stays, since no rule was broken.

**Missed at first.** The audit of a saved bundle warned only in prose, and its JSON lacked `exposure_incomplete`, which came from the status alone. The signed word that a restore ended the job now sets it too. The first test covers that.
