# One cluster's sweep deleted another's finished job

**Found** by a model that tested the blob store with two clusters: a submit was interrupted on one and finished on the other, and a week later its 100,000 rows were gone.

**Cause.** A ticket's note with no job passed for an abandoned upload, and a job's blobs have no cluster in their names.

**Fix.** A cluster claims a job before it opens or abandons it, by creating `clusters/claims/HASH`, and leaves alone one that another has claimed. Earlier releases made no claims, so a manifest for another incarnation counts as one.

**Test.** `TestCluster/ASweepLeavesAnotherClustersJob`.

**Cost.** Two more requests for each submit, and 32 bytes for each job, kept for good.

**What failed.** Claims by incarnation turned away a refused rerun that is offered again after a restore, so a job is opened in the cluster's name. A claim at the ticket would be simpler, but would refuse the second submit, which is sound.
