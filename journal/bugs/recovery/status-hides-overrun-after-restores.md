# After two restores, status, results and the alert hid an overrun

**Found by** a model that tested restores. An owner had read 40 groups against a cap of 30, and `results` exited with 0.

**Cause.** The status that is kept with an archive was taken as current if two counts of merges were equal. One was of the shard's list, and the other of the register's.

**Fix.** It stands only if this incarnation archived the job, at the present length of the very same list, or if there has never been a merge.

**Test.** `TestAKeptStatusNeverStandsAfterAMerge`.

**Cost.** After a restore of a cluster that has merges, the first list of jobs loads each archive, as it does after a merge.
