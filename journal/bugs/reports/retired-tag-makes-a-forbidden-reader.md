# A tag that was taken after a job made a forbidden reader

- **Found by:** a model that tested who may read, and again by one that tested restores.
- **How it showed:** Two enrollments read a job with its tag, lost the tag after it ended, and were merged. The job reported a forbidden reader for good. `restore --register-lost` takes all tags, and the manual then said to repeat merges first.
- **Cause:** A merge was judged by one set of tags, those of its own moment, in every job.
- **Fix:** The directory keeps each enrollment's former tags, with the versions between which it had them, and each job's end. A merge lists the ended jobs whose tags its members had at their end, and the register keeps that list with the merge. Taking a tag first asks the shards which jobs have ended, since the directory hears that only with the archive. The manual and the messages put tags before merges.
- **Test:** `internal/ledger/retired_tags_test.go`. The account in `TestEveryReportAgreesWithTheKeysThatLeft` has the new rule.
- **Cost:** New fields in the directory's snapshot, commands and register. A silent shard puts off `untag` by up to a second.
- **Not done:** Counting every tag that an enrollment ever had is simpler, and misses the owner who lost its tag and came back under another name. A tag that is taken while the job runs still makes a finding, since only the kernel could tell whether a key left after that, and it keeps nothing of a loss by an enrollment that has not read: `tag-taken-mid-job-makes-a-forbidden-reader`.
