# A colleague sent documents again that a copy of the store lacked

- **Found by** a model that tested restores.
- **Showed:** One owner had about 140 of 200 documents under a cap of 100.
- **Cause:** The lists went back with the store, and nothing told a submit of the gap.
- **Fix:** After a proven rollback, or a watermark that the store lacked, the directory refuses each customer's next upload once, and says why. In the first 15 s after a restore a submit waits for the machines.
- **Test:** `TestTagsAndListsAreNotTrustedWhereTheirRecordIsLost`. `TestARestoreOnAnOldStoreRunsNoEarlierUploadAgain` has the refusal.
- **Left:** The stop is for each customer, and not each profile. With no machine back, nobody is stopped: `submit-before-any-witness`.
