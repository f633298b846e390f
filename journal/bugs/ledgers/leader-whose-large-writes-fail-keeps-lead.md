# A leader whose large writes failed kept the lead

**Found by** a model that tested slow lines. A proxy stalled or refused one ledger's writes of over 100 KB, and its jobs stood still.

**Cause.** The trial that followed had 40 bytes, and passed.

**Fix.** After a failed write, trials climb through 128 KiB, 2 MiB and 16 MiB, as far as its size. The first that fails or stalls is put to the peers.

**Test.** `TestALeaderWhoseLargeWritesToTheStoreFailGivesWayUntilTheyPass`.

**Cost.** While the fault lasts, each ledger repeats that trial every five seconds or so. After a stall the handover takes about a minute.
