# The manual's list of cells to convert lacked one

**Found by** a model that tested the blob store. After a move from a bucket to a folder, the cluster acknowledged nothing.

**Cause.** `clusters/CLUSTER/life` is a cell too, and came after the list.

**Fix.** The list has it, and [a folder now converts its cells by itself](moved-store-loses-its-marks.md).

**Test.** `TestACellThatCameFromABucketIsConvertedOnceWhoeverRaces`.
