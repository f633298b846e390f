# A ledger behind a slow link got the same entries again and again

Found by a model that tested the ledgers. It was sent 193 MB for 19 MB of log.

**Cause.** Raft repeats a probe, of up to 1 MB, at each answer to a heartbeat, and those do not wait behind it.

**Fix.** A probe of over 4 KiB goes without its entries.

**Test.** `TestAFollowerThatHasYetToAnswerIsNotSentTheSameEntriesAgain`.

**Cost.** One more round trip for a follower that is far behind.
