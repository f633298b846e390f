# A store that is copied from a folder to a bucket, or back, stops the cluster

**Found** by a model that tested the blob store, following the manual's advice on moving one.

**Cause.** A cell is an object in a bucket, and in a folder a directory with one file that is named by the value. Neither reads the other's form, so marks and the count of owners seem lost. The ledgers then stop, and lose nothing.
A restore is no way out, since it too must read the marks and the count.

**Fixed from a bucket to a folder.** A folder converts a cell when it reads it (`blob/folder_moved.go`). It needs no lock, since no step can touch a folder that holds a value.
`TestACellThatCameFromABucketIsConvertedOnceWhoeverRaces` shows that.

**Open from a folder to a bucket.** The copied object must go once the cell is written, or it would stand in for a mark that is lost later, and an old mark hides a rollback.
That takes the right to delete under `marks/`, which ledgers lack on purpose. The manual says how to convert the cells.

**Test.** `moved-store-loses-its-marks` in `internal/lab/knownbugs`, which is expected to fail.
