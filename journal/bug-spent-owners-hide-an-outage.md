# Owners with no room count as there, though they are cut off (open)

- **Found by:** a model that read [the hour for owners who never work](bug-k27-idle-owners-hold-job.md). It was shown on the policy's simulated fleet, and not on real processes.
- **Shows:** Most owners have no room left, and no machine reaches the shard, though the directory hears them all. Within two hours the limit rises from 42 to 67, under a cap of 84. It showed with the cut made as the job was first held, and not four minutes later; why is not known.
- **Cause:** Only owners who could help are called, so `areMostAway` has no sign of the others, and takes the directory's word for them.
- **Tried and undone:** Counting every unheard owner as away. Owners with no room are unheard in a sound fleet too, so jobs that need the hour were held for good. A fix must call those owners as well.
- **Test:** `TestKnownOwnersWithNoRoomCountAsThereThoughTheyAreCutOff`, expected to fail.
