# A lost blob waits for dead ledgers (open)

**Found by** the project's own records. `TestALostBlobIsCalledLostThoughTwoLedgersStayDead` shows it. These ways were weighed by the code, and none was built.

| way | why not |
|---|---|
| call a blob lost once it is older than ten minutes | Copies stay for as long as the store lacks the blob, or their holders are down |
| remember which copies were released | That takes memory for every blob, and a restart forgets it. A key can also be put again, and its last copy would then be called lost |

The read names its remedy, and is answered once the dead ledgers are replaced.
