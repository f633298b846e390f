# One edited document stranded an upload

**Found by** a model that tested the customer's commands.

**How it showed.** Three of 12,000 files changed during the upload. About 9,000 others could get no row in any job.

**Cause.** Only the very same input carries an upload on, and `finish` refused the whole input for one changed document.

**Fix.** If a job has ended before its upload did, `finish` passes over the groups that have changed, runs the rest, and exits with 7. It still refuses an input of which over a tenth has changed, or whose rows have moved. The error says to put the input back, or to cancel and finish.

**Test.** `TestADocumentThatChangedDuringTheUploadKeepsNoOtherFromItsRow`.

Counting only the stored groups as sent was not tried: a restore can understate them, and the stored groups that had no result would still need `finish`.
