# One refused call with another cluster's token let that cluster delete a job

**Found** by a model that tested the blob store with two clusters.

**Cause.** The refused call left a ticket's note, which the sweep took for an abandoned upload of its own.

**Fix.** A cluster claims a job before it opens or abandons it, by creating `clusters/claims/HASH`, and leaves alone one that another has claimed. Earlier releases made no claims, so a manifest for another incarnation counts as one. It gives no ticket for another's job.

**Test.** `TestCluster/ASweepLeavesAnotherClustersJob`.
