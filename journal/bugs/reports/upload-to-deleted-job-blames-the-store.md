# An upload to a deleted job was reported as a fault of the blob store

**Found by** a model that tested the blob store. `cluster status` exited with 1 for a sound store, and the submit kept trying.

**Cause.** A placer took a missing manifest for a deletion only if it had the job's outline in memory, which it lacks after a restart.

**Fix.** Both reads of the manifest refuse the pack as one of a deleted job.

**Test.** `TestAPackOfADeletedJobIsNoFaultOfTheStore`.
