# A restore made workers forget the only placer that they could reach

**Found by** a model that tested restores. 0 of 4 workers ever connected again.

**Cause.** The added placers were only in the backup. Workers took its empty list, and dropped their connection.

**Fix.** The register keeps the added placers, and no worker hears of any before the cluster has read it.

**Test.** The placers in `TestTheLastAcknowledgedRulingWinsWhateverIsRestored`.
