# Recounted versions made an old store pass for the latest

- **Found by** a model that tried to break the fixes.
- **Showed:** After a rollback, twelve invitations and a restore, a lost rerun ran again. An owner had up to 141 groups under a cap of 100.
- **Cause:** A watermark had only a version, which the rolled-back directory had made again.
- **Fix:** It names its epoch, and each piece of the register says how far its epochs came.
- **Test:** `TestVersionsAndNumbersThatAreCountedAgainAfterARollbackPassForNoLostOnes`.
- **Cost:** Ten more bytes in a watermark.
