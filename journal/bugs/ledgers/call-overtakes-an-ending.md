# A merge seemed to take effect behind its token's reissue

**Found by** a full run of the tests. `TestNoCallTakesEffectFromBehindAnEndingThatHasYetToCommit` failed once, and then passed six runs.

**Cause.** The test's, and not the cluster's. It held all marks, sent the ending, and took it to be in the log 100 ms later.
But if the hold caught another entry, such as a shard's progress, the ending waited for that at its barrier, and so did the call. They then went on in either order.
With an empty entry put first, one run of three failed in the same words, and a trace showed the merge queued 5 ms before the reissue. The reissue had not returned, so that order is allowed.

**Fix.** The test holds the marks, and makes the call, only once a replica writes the ending to its log. It passes with an entry held before every ending.
It fails if both guards are taken out: the barrier before a token is checked, and the check as a command is applied. Either alone passes it.
