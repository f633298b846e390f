# Another matter was taken for changed texts of an earlier job

**Found by** a model that tried to break earlier fixes. `--only-new` ran 267 of its 600 documents locally. No release had this bug.

**Cause.** Blank documents, which match by ID alone, counted toward the tenth that makes all IDs count.

**Fix.** Only texts count.

**Test.** `TestATextOfAnEarlierReleaseIsKnownByItsIDAmongOthersOfItsJob`.
