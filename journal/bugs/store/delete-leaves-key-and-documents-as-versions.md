# `delete` left a job's key and documents as old versions

**Found** by a model that tested the blob store on MinIO, where versioning was turned on after the submit.

**Cause.** A deletion went by the version that `HEAD` names. MinIO names none for a blob from before versioning, and `HEAD` sees nothing under a delete marker.

**Fix.** A deletion ends by listing versions and removing each. Delete markers, which hold nothing, stay. A mark's swap that follows a lost answer or another writer looks for old versions too.

**Test.** `TestADeletionRemovesVersionsThatNoReadShows`, `TestASwapRemovesTheVersionsThatLostAnswersLeft` and `TestADeletionThatMayNotLookRemovesWhatItSeesAndNamesTheRight`.

**Cost.** Ledgers need `s3:ListBucketVersions`. Deleting one blob takes six requests, where it took two.

**What failed.** `TestACommandThatSucceedsOnASpoilingStoreHasHadItsEffect` found a key that outlasted `delete` all the same: half destroyed before a restore, it was in no listing of present blobs,
so its incarnation was overlooked. Sweeps now go by `Traces`, which has old versions too, and so also remove those that earlier releases left.
