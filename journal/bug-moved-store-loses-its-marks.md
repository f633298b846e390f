# A store that is copied from a folder to a bucket, or back, stops the cluster

**Found** by a model that tested the blob store, following the manual's advice on moving one.

**Cause.** A cell is an object in a bucket, and in a folder a directory with one file that is named by the value. Neither reads the other's form, so marks and the count of owners seem lost. The ledgers then stop, and lose nothing.
A restore is no way out, since it too must read the marks and the count.

**Still open.** The manual now says how to convert the cells. Two automatic ways were weighed, and neither was built. Converting in place takes a deletion and a write that a bucket cannot make atomic, and a right that ledgers lack.
Going on under a second name leaves an old mark behind, which a later move would bring back to life, and an old mark hides a rollback.

**Test.** `moved-store-loses-its-marks` in `internal/lab/knownbugs`, which is expected to fail.
