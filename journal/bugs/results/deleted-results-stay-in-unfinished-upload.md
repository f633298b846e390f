# A deleted job's results stayed in an unfinished upload

**Found** by a model that tested the blob store: it killed the ledgers during an archive, deleted the job, and completed the upload by hand.

**Cause.** No deletion looked for uploads in parts, nor in a folder's `.staging`.

**Fix.** A deletion lists and aborts the uploads under its prefix. In a folder, staged files are named by their keys and go too.

**Test.** The tests of unfinished uploads in `blob/delete_test.go`.

**Cost.** Ledgers need `s3:ListBucketMultipartUploads`, and an archive takes four more requests.

**What failed.** MinIO finds no upload by a prefix. Listing the whole bucket's worked only until MinIO restarted. So each upload in parts now has a note beside it that gives its key.
`TestACommandThatSucceedsOnASpoilingStoreHasHadItsEffect` then found that a note which was written twice left a version behind.
A model that tried to break the fix found that a store with no listing of uploads kept every deletion pending. Its `NotImplemented` now ends the search, and such a store must expire its own uploads.

**Script.** A small archive no longer goes in parts. The port in `scripts/bugs/store` has one of 18 MB, and shows the bug on `014f506e`.
