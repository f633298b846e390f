# A restore dropped the results that were shown after its command

**Found by** a model that tested restores, by following the manual in its order: run `restore`, then stop the old ledgers. Of 1,839 results
that the customer had read, 1,299 were gone. The audit failed, and the cluster called itself whole, though no disk or blob had been lost.

**Cause.** The command reads every log. The restored cluster then read only the directory's log again, since the old ledgers may go on deciding.
They go on accepting results too.

**Fix.** Before it opens, the restored directory replays the log of each earlier shard that had a live job. Where that has more of a job than the restore
brought, it ends the job as the command would have, and writes its archive. From there it is the old case of ledgers that stopped just after writing an archive.

The same model found a second way to this loss. If the store lacked one archive of a job that the backup had, the command took no log at all, and every other
running job went back to the backup. The new step goes job by job, so it mends that too.

A model that then tried to break the fix found that such an archive had no date for its job's end. Once a required tag was retired, a merge made its lawful readers forbidden.
It now has the last version of the earlier directory. That model then killed the leader between writing and recording the archive, and the next found it undated. So any archive that a restore ended now gets that date.
One whose job had finished by itself still has none after such a death, which errs toward a finding.

It also restored the backup of stranded disks on a store whose other history had run the same job further. That history displaced the results that the operator had chosen.
So the step now takes only from a log that went on from the restored directory.

**Not chosen.** Staying closed until `restore` is run again would lose nothing either. But the manual of release `525c1981` has the same order, so its operators would have had a longer outage.
Comparing marks, to skip a replay, tells little: an idle shard's mark moves too.

**Cost.** The directory's leader replays one earlier shard at a time, which delays the opening and takes that shard's memory. A store that takes no archive keeps such a cluster closed until it does.

**Test.** `TestARestoreKeepsTheResultsThatWereShownAfterItsCommand`, with a job from before the command and one from after, and `TestARestoreThatIsCutOffAsItArchivesLateResultsKeepsThemAndTheirDate`.
`TestABackupLeadsOnlyToItsOwnHistory` has the rule for logs.
