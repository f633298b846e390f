# `Submit` answered other documents with success

**Found by** a model that tested the Go client and job folders. None of 150 other documents was sent, and no error said so.

**Cause.** With all groups stored, it never looked at the input.

**Fix.** It compares the fingerprint and the count of groups. An input with no fingerprint is read, and held to the job's outline or to the cluster's manifest.

**Test.** `TestSubmitHoldsAnUploadedJobToItsInput`.

**Cost.** Repeating `Submit` with an input that has no fingerprint reads all of it.
