# `finish` overwrote its own saved rows

**Found by** a model that tested the Go client and job folders. With one file of local results lost, each `finish` undid the one before.

**Cause.** A new file was named by the count of files.

**Fix.** Its number follows the highest, and it ends in random digits, so that two copies of a folder can be joined.

**Test.** `TestLocalResultsNeverReplaceEachOther`.
