# A resumed job is held again for owners

- **Found by:** a run of the tests on a very busy host.
- **Showed:** `TestEachCommandThatAHoldShowsDoesWhatItSays` once ended with 5 of 6 combines, and room for 33 reads.
- **Cause:** A parked group had had 16 readers, and most of the other owners were full. Its retries took the last who had room, so nobody was left to combine it.
- **Fix:** Where new readers would leave too few with room, owners who failed the group try again, which is free.
- **Test:** `TestAResumedTaskLeavesOwnersWithRoomToCombineIt`, which gave the same hold before.
