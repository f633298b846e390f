# Old marks stayed for long after a short outage

**Found by** a model that tried to break the fix of [slow listings](../store/slow-listing-delays-every-mark.md), which caused it.

**Cause.** Each failed deletion doubled the gap too, so three seconds of them put the search off for 4,096 swaps.

**Fix.** Only a search that was made and failed widens the gap.

**Test.** `TestVersionsThatCouldNotBeDeletedGoSoonAfterTheStoreIsBack`.
