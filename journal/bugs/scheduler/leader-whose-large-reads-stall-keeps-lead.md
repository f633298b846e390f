# A leader whose large reads stalled kept the lead

**Found by** a model that tested slow lines. The store left the reads of over 100 KB by the directory's leader unanswered. `results` exited with 5, and the cluster was "whole".

**Cause.** Only writes were watched, and the one read that was tried is tiny.

**Fix.** After a read that fails, the ledger tries that blob again in growing sizes, and puts the first that fails or stalls to its peers.

**Test.** `TestALeaderWhoseLargeReadsStallGivesWayUntilTheyPass`.

**Cost.** One failed read is followed by up to 18 MiB of trials. The fault is found only once somebody reads.
