# A second restore forgot that the store was old

- **Found by** a model that tried to break the fixes.
- **Showed:** A colleague's submit was not stopped, and an owner had up to 143 documents under a cap of 100.
- **Cause:** The finding was only in the directory, and the machines had traded their proof for newer watermarks.
- **Fix:** Each piece of the register has the version of the last finding or verdict.
- **Test:** `TestARestoreOnAnOldStoreRunsNoEarlierUploadAgain`.
