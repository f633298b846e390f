# A restore billed an earlier release's job by the backup's short copy

- **Found by:** a model that tested restores.
- **How it showed:** `525c1981` was backed up in the middle of a job, which then finished. After a restore the job was whole, and its usage was that of the moment of the backup.
- **Cause:** A shard recorded the usage of every job that it dropped and had not recorded, taking it for deleted. This one was dropped for its fuller archive, and that release had left no record to outdo the short one.
- **Fix:** The feed says which dropped jobs leave no archive, and only those are recorded then. An archive's record is written before it. That alone left the script wrong, since the shard also begins to archive its short copy, and records that first. It now skips the record if the directory has an archive already.
- **Test:** `TestAShardIsToldWhichOfTheJobsThatItDropsLeaveNoArchive`, for the feed. Only the script shows the second part, since it takes a job that an earlier release archived.
- **Cost:** A field in the feed, which stays out of the log.
