# A repeated salvage ended every job

- **Found by** a model that tested the operator's tools.
- **Showed:** `restore` said that shard 7 lacked what was confirmed, though it never had a leader.
- **Cause:** A mark had to be in the log's tail, and no mark reads as zero.
- **Fix:** A mark before the tail is reached, unless its receipt shows that it is lost.
- **Test:** `TestASalvageReachesAMarkThatWasNeverMadeAndNotOneThatIsLost`.
