# A restore dropped the backup's results for an archive that was not there

**Found by** a model that tested restores. On a copy of a live store, a job was "finished" and gave no row, though the backup had 447 results of it.

**Cause.** A restore took the register's word for an archive, and told the shard to drop its copy.

**Fix.** An archive takes the place of a copy, or of another archive, only once it has been read to its end. Otherwise the log names it, and a later restore takes it if it is back.

**Test.** `TestABackupsResultsAreNotDroppedForAnArchiveThatIsNotThere`.

**Cost.** A restore reads the archive of each job that ran at the backup before it opens.
