# A lost blob waits for dead ledgers (open)

**Found by** the project's own records. `TestALostBlobIsCalledLostThoughTwoLedgersStayDead` shows it. These ways were weighed by the code, and none was built.

| way | why not |
|---|---|
| call a blob lost once it is older than ten minutes | Copies stay for as long as the store lacks the blob, or their holders are down |
| remember which copies were released | That takes memory for every blob, and a restart forgets it. A key can also be put again, and its last copy would then be called lost |
| remember each ledger's last census | A read does not know when its blob was written, so it cannot tell whether that was after the census |

**No rule is right in every case.** A write must succeed while a minority is away, so it may involve only its holders, A and B. Take two histories:

1. The blob is old, and its copies have gone. The store loses it. A dies, and B dies or restarts.
2. The same, but just before the loss the key is put again through A, as each repeated write is, with its copy on B. Nobody else hears of that. If B restarts, it is on an old disk.

All that the others have seen, and all that B has, is the same in both. In the second the blob returns with A, so "lost" would be a wrong answer, on which a customer may delete the job.
Telling more ledgers of each write only moves the number of the dead at which this holds, and with three ledgers it would stop writes while one is away.

The read says what is known, names its remedy, and is answered once the dead ledgers are replaced.
