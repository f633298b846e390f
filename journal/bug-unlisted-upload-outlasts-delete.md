# `delete` leaves an unfinished upload in a store that cannot list them (open)

- **Found by:** a model that fixed [deletions of unfinished uploads](bug-deleted-results-stay-in-unfinished-upload.md). Another wrote a trigger.
- **Showed:** where the listing of uploads answers NotImplemented, a deletion succeeds and an archive's parts stay.
- **Cause:** aborting an upload takes its ID, which only that listing gives.
- **Test:** `TestADeletionThatSucceedsLeavesNoUploadOnAStoreThatCannotListThem`, which is expected to fail.
- **Why it is open:** failing the deletion would leave it pending for ever. The fix is to keep each upload's ID in its note, which means sending the parts without the library's `PutObject`. That is not built.
