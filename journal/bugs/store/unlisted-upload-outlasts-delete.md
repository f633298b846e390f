# `delete` left an unfinished upload in a store that cannot list them

- **Found by:** a model that fixed [deletions of unfinished uploads](../results/deleted-results-stay-in-unfinished-upload.md). Another wrote a trigger.
- **Showed:** where the listing of uploads answers NotImplemented, a deletion succeeded and an archive's parts stayed.
- **Cause:** aborting an upload takes its ID, which only that listing gave.
- **Fix:** each upload has a note of its own that holds its ID, written before any part (`blob/s3_uploads.go`). The parts are sent without the library's loop, which hides the ID.
- **Test:** `TestADeletionThatSucceedsLeavesNoUploadOnAStoreThatCannotListThem`.
- **Cost:** none in requests. An upload that an earlier release left in such a store has no note, and stays.
