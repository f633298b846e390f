# After two restores, a colleague sent the family that `7781b03` kept

**Found by** a model that tried to break the fixes for kept families. The job's `submit` was repeated between two restores. Two owners were then given all 100 documents of the family.

**Cause.** The list of what was kept lies under the incarnation that stored it. Clients asked only the one that stored the job's own list, and the current one. They also took a damaged list for none.

**Fix.** An incarnation that adds to an open job's list first leaves a mark among the heads, which the ledgers list anyway. Clients ask each that has one. Only a missing first part means that there is no list.

**Cost.** For each job of an earlier release, `submit` makes two calls for each such incarnation.

**Test.** `TestWhatTheLastReleaseKeptIsOnRecordAfterTwoRestores`.
