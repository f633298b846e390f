# A deletion misses a former leader's write

Found by CI: `TestADeletionWaitsForChargesThatAreBeingSaved` failed in one run of four. `delete` said that the job was gone while
a write of its charges was still on its way to the store. The sweep would have removed the blob later, but the report was false.

**Cause.** The deletion asked only the shard's present leader whether it was writing. A write of charges goes on when its ledger
loses the lead. The failed run kept no ledger's log, so the change of leader there is inferred. Forcing one gives the same failure.

**Fix.** After the leader, every ledger is asked. One that is silent for 5 s is passed over, since a dead one must not hold
every deletion. What that one writes is still left to the sweep.

**Cost.** A call to each ledger for each deletion, and 5 s more while one is paused or cut off.

**Test.** `TestADeletionWaitsForChargesThatAFormerLeaderIsSaving`.
Its first form passed without the fix: the rerun's next try had the new leader write too, and the deletion waited for that.
It now kills the rerun first.
With a wait of 2 s it failed once, at a load of 740, so the wait is now that of any call between ledgers. That cause is a guess.
