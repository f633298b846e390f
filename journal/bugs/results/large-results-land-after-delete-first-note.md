# Large results land after their job's deletion (open)

- **Found by:** a model that tested the ledgers, with a store that took 4 s for each segment.
- **Showed:** `delete` of a running job exited with 0 at once. Up to three sealed segments then appeared, and stayed until the sweep.
- **Cause:** The depot cuts off a segment's write when its job ends, and the store may still carry it out. A deletion waits only for writes of archives and charges.
- **Why it is open:** No fix was built. Waiting as for an archive would make `delete` exit with 5 whenever a segment is over 2 s from its answer, which is usual for large results on a thin line.
  Only a write whose last byte has left can land, so a fix should wait for those alone. The depot cannot yet tell which they are.
- **Test:** `TestADeletionWhileLargeResultsAreOnTheirWayToTheStore`, which is expected to fail.
