# An untag of over 5,000 names was several decisions

**Found by** a model that tested operators' commands, as two bugs. With a shard away, `untag` of 5,004 names said "the change is recorded", and the last four went on getting keys. With all well, two enrollments that stood in different thousands of the list were later merged, and their job had a forbidden reader for good.

**Cause.** The client sent 5,000 names to a call. It stopped at the first error, and each call was a version of its own, so one enrollment seemed to have kept the tag for longer than the other.

**Fix.** A list that does not fit in one call, by count or by bytes, is looked up first, which changes nothing. One call then has a bit for each account's number, and a digest of the names in case a restore has given a number to another. The directory applies that at one version. `suspend`, `unsuspend` and `revoke` go the same way, where they refused over 5,000.

**Rejected.** A larger call: 220,000 names may take 44 MB, where a call has 2 MiB and a log entry 8. Parts staged in the log, with a last command that applies them: that needs state in snapshots, and something to clear away what an interrupted command leaves.

**Cost.** One more round trip for each 5,000 names. The entry for 220,000 has 37 KB. The set ends at about owner number 12 million, past which the call is refused for its size. The directory's commands gain `numbered`, under a version that has not been released.

**Tests.** `TestAChangeToAnyNumberOfAccountsIsOneCall`, `TestAWholeFleetChangesAtOneVersionOrNotAtAll` and `TestALongListIsCheckedFirstAndTakesEffectWhole`.
