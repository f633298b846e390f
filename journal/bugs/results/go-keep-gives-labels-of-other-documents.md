# After a second `Keep`, a document had another's label

**Found by** a model that tested the Go client and batches. A new first group took the label that was saved for the old one.

**Cause.** Local results were tied to a group's number alone.

**Fix.** Each has a checksum of its IDs. `Keep` on a rerun, which wrote a file that nothing read, is refused.

**Test.** `TestLocalResultsNeverReplaceEachOther`.
