# A leader's arriving results made its disk look too small

**Found by** a model that tested ledgers with small disks. With 71 MiB free and results of 16 MiB, the lead changed 14 times in three minutes, and no result arrived. `c84e5ac0` finished.

**Cause.** The spool judged the disk by its free bytes, without those that its own uploads held. Since `cbe390c8` that verdict makes a leader give way. The handover dropped the uploads, the disk looked well again, and the lead came back.

**Fix.** The spool counts what it has written, and the disk fails only if it could not take the result with the spool empty. If something else fills the disk around the uploads, a new one waits. The same job now finishes in about 80 s with no change of leader.

**Tests.** `TestASpoolsOwnUploadsAreNoFailureOfItsDisk` and `TestAnUploadWaitsIfTheDiskHasFilledAroundTheSpool`.

**Cost.** The spool's bound no longer shrinks as it fills, so on a small disk it reaches the whole half that the manual states.
