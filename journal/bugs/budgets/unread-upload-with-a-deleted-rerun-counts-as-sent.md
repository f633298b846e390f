# An unread upload that is deleted with its rerun counts as sent

- **Found by** a model that tested deletions.
- **Shows:** Nobody read the upload or its rerun. After `delete --with-reruns`, the same submit exits with 6.
- **Cause, by reading:** The reruns go first. When the upload's turn comes, no record shows that they ended with no grant.
- **Open,** with no attempt. It errs toward the cap.
- **Test:** `TestKnownAnUnreadUploadThatIsDeletedWithItsRerunCountsAsSent` is expected to fail.
