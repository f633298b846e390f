# After a restore, a revoked owner's worker tried to connect for ever

**Found by** a model that tested restores. It asked to enroll about once a second, and never exited.

**Cause.** After a restore a worker enrolls again. It was told `barred`, which a suspended owner is told too, so it waited.

**Fix.** An enrollment that is barred for good is answered with `unauthorized`, on which a worker exits with 3.

**Test.** `TestAMachineWhoseOwnerWasRevokedEndsAfterARestore`.
