# Two histories left the same gap

- **Found by** a model that tried to break the fixes.
- **Showed:** One lost invitation had number 2003, and so did the next after the rollback.
- **Cause:** The gap was a constant.
- **Fix:** It grows by 16 for each second of a cycle of 509.
- **Test:** `TestVersionsAndNumbersThatAreCountedAgainAfterARollbackPassForNoLostOnes`.
- **Left:** Two starts at about the same point of that cycle still collide: `lost-history-outruns-the-gap`.
