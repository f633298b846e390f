# Stale tags outlasted a proven rollback

- **Found by** a model that tried to break the fixes.
- **Showed:** After the verdict and a restore, an owner whose tag was taken in the lost time had it again, until some machine showed a watermark.
- **Cause:** Only a watermark took tags, though the verdict had proved as much.
- **Fix:** `Restart` takes all tags of a backup that has the verdict. For an earlier backup the register keeps the verdict's version, and before the cluster opens it takes the tags of that life and earlier ones. It goes by lives, since a backup from the lost time can have higher versions than the verdict. Tags given afterwards outlast later restores.
- **Test:** `TestARestoreAfterAProvenRollbackTakesTheTagsThatCameBeforeIt`, and in the simulator `TestAfterARollbackNoTagWaitsForAWatermarkToTakeIt`.
- **Cost:** The operator gives all tags again after any verdict, even one where the store lost nothing. The register's history has one more optional field.
