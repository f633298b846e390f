# An attempt that was taken up was lost again, and the limit rose

- **Found by:** a model that tried to break [the fix for brief suspensions](brief-suspension-of-long-tasks-raises-limit.md).
- **Showed:** Four of 12 owners were suspended for 25 s while the ledgers restarted. Their machines took up tasks of three minutes, and two minutes later the limit rose from 4 to 5 or 6 of a cap of 8. A key that was missing for 140 s did the same.
- **Cause:** A machine that has dropped its tasks bids as having no work. Taking them up spends no bid, so, by the code, that one can still reach the shard. The attempts then counted as disowned, and were copied and lost for good.
- **Fix:** For 120 s after an attempt is taken up, its machine's word that it has no work does not count.
- **Cost:** A machine that really drops such a task is noticed up to 120 s later.
- **Test:** `TestABidFromBeforeATaskWasTakenUpDoesNotDisownIt`.
- **The missing key** had [further causes](missing-key-can-raise-limit.md).
- **Tried and undone:** Taking `recalled` from the spare reads. `TestAMachineCannotKeepATaskByComingAndGoing` then failed: the job had not ended after 40 minutes. Also counting `isAway` from the taking up, which excuses a bid for only half a second.
