# Reading an archive took a full ledger past its memory

- **Found by:** a model that tested memory.
- **Showed:** A ledger of 512 MiB went to 632 when the results of an earlier large job were fetched.
- **Cause:** Archives had 15% of the memory, but one of any size was loaded if it was alone.
- **Fix:** A job whose archive needs more than the 15% keeps its second count, as the largest job, until it is deleted. A new archive is not checked while such a one is loaded, so the two never need that room together.
- **Test:** `TestRoomIsKeptForReadingTheLargestArchive`, `TestAnArchiveBeyondTheCachesCapacityIsNotHeldWhileAnotherIsChecked`.
- **Cost:** Up to a third of a ledger's memory stays free until a very large job is deleted.
- **What did not work:** Adding the archive to the reservations would have refused a second job of the same size for good. Counting only what it needs beyond the 15% left a ledger of 512 MiB at 546, since a ledger's fixed costs take most of the rest.
