# Many large merges wedged new shards

- **Found by:** a model that tested the limits.
- **Showed:** After 380 merges of 4,600 names an added shard could never follow the directory, no suspension was acknowledged, and the status said "whole".
- **Cause:** All merges since a shard's version went into one log entry, as did all jobs to open and drop.
- **Fix:** The directory cuts an update back to the version at which it reaches 2 MiB, and the shard asks for the rest. A shard's leader reports when it has not followed the directory for 10 s, which takes a quorum and the mark of both.
- **Test:** `TestAShardThatFollowsInPortionsMissesNothing`, `TestAShardThatCannotFollowTheDirectoryIsNamed`.
