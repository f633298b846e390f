# Letters to no shard stopped others' results

- **Found by:** a model that tested what one volunteer can do to others.
- **Showed:** One machine filled the placers' 128 MiB for large requests with letters to shards that do not exist, and every worker with a result over 8 KiB was hung up on.
- **Cause:** All connections shared that memory, nothing expired, and whoever asked next was the one refused.
- **Fix:** When it is full, the owner who holds most loses its oldest connection; all unproven connections count as one owner. If nobody holds over a sixteenth, whatever has been held for 30 s goes. Half-read frames are shared in the same way. A large letter to a shard that the placer has never heard of ends its connection after 30 s.
- **Test:** `TestLettersThatAreNeverAnsweredLeaveRoomForOthers`, `TestAFullCommonsIsTakenFromWhoeverHoldsMostOrLongest`.
- **What did not work:** Refusing such letters would not do: a placer cannot tell a shard that does not exist from one that has had no leader since it started, and letters to the latter could fill the memory as well.
