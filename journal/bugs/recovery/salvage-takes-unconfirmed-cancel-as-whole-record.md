# A salvage took a cancel that never committed for the job's end

**Found by** a model that tested restores. The job had run on under another leader, and a rerun then gave one owner 128 documents against a cap of 100.

**Cause.** A salvage applies the whole log, since the stored commit index lags behind what was shown. A job that had ended there passed for one with a whole record.

**Fix.** It reads the shard again up to the commit index. A job that has not ended by then is in doubt, unless the restore finds its archive: its exposure shows as incomplete, and it can be neither rerun nor released.
Disks are now ranked as Raft ranks logs, by term and index, and a shard's merges are compared with the directory's by what they say.

**Tests.** `TestASalvageTellsWhatIsSurelyCommittedFromTheRest`, `TestAJobWhoseEndIsInDoubtNeverRunsAgainUnlessItsArchiveIsFound`.

**Cost.** A job that truly ended just before the disks stopped, and was not yet archived, cannot be rerun either.
