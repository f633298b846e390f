# An outage of the fleet raised a limit, if the directory's leader changed meanwhile

**Found by** a model that tested the [fix for outages](fleet-outage-raises-limit.md). Fourteen of 21 owners froze, a ledger was restarted 90 s later, and the limit went from 100 to 110.

**Cause.** A shard waited 145 s for the directory to tell of an outage, and then gave the silent machines' tasks to others. But a new leader of the directory calls nobody away for its first two minutes.

**Fix.** The feed says when the directory's leader is that new. A shard goes on expecting its machines until 25 s after that, or after a time with no word from the directory.

**Cost.** After an election, a job with no reads to spare waits up to 145 s longer before it retries lost tasks. The feed has one more field, which stays out of the log.

**Test.** `TestNoOutageRaisesALimitThoughTheDirectoryTellsOfItLate`.
