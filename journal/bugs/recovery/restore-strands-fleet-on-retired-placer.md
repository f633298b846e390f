# A restore made workers forget the only placer that they could reach

**Found by** a model that tested restores. 0 of 4 workers ever connected again.

**Cause.** The added placers were only in the backup. Workers took its empty list, and dropped their connection.

**Fix.** The register keeps the added placers, and no heartbeat is answered until the leader has copied them from a directory that is open.

**The first fix was not enough.** It took for granted that a worker who can enroll hears the register's list. But heartbeats are answered from a copy
that is renewed every 500 ms, so for that long after the opening they still gave the backup's. The script failed in 5 of 12 runs side by side.
The three stranded workers whose logs were read had each been told `placers=""` within half a second of the register being read.

**Cost.** The first heartbeats after a restore wait for the next scan.

**Tests.** The placers in `TestTheLastAcknowledgedRulingWinsWhateverIsRestored`, and `TestNoHeartbeatIsAnsweredWithTheBackupsPlacers`.
