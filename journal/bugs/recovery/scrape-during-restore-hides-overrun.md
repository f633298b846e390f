# A scrape during a restore hid an acknowledged merge from archived jobs

**Found by** a model that tested restores. Four jobs lost their overruns, and the honest cluster's audit failed.

**Cause.** A scrape read archived jobs while the directory was closed, so a shard's leader cached the backup's list of merges, and later only appended to it.

**Fix.** A closed directory gives out no merges and no overview, so no cache can fill. The restore itself loads archives with their own merges alone.

**Test.** `TestAClosedClusterReadsNoJobForAScrape`.
