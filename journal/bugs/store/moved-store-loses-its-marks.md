# A store that is copied from a folder to a bucket, or back, stops the cluster

**Found** by a model that tested the blob store, following the manual's advice on moving one.

**Cause.** A cell is an object in a bucket, and in a folder a directory with one file that is named by the value. Neither reads the other's form, so marks and the count of owners seem lost. The ledgers then stop, and lose nothing.
A restore is no way out, since it too must read the marks and the count.

**Fixed from a bucket to a folder.** A folder converts a cell when it reads it (`blob/folder_moved.go`). It needs no lock, since no step can touch a folder that holds a value.
`TestACellThatCameFromABucketIsConvertedOnceWhoeverRaces` shows that.

**Fixed from a folder to a bucket.** Converting would not do there. The copied object must go once the cell is written, or it would stand in for a mark that is lost later, and ledgers may not delete under `marks/`.
So the copied object stays the cell (`blob/cell_copied.go`). A swap writes its name and the new value into it. Copied back to a folder, that note holds until the first swap renames the file, which voids it in the same step.

**Cost.** A bucket is listed when a cell is missing or is created. A folder looks at the size of a cell's file at each read.

**Not taken.** Writing the cell beside the copied object, and a tombstone into that. A crash between the two leaves the old mark, and the result cannot be copied to a folder again, where one name would be both a file and a folder.

**Test.** `TestS3Store/ACellLastsThroughCopiesBetweenFoldersAndBuckets`. The script that showed the bug on real processes passed in both directions.
