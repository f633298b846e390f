# A lost manifest got wrong advice

Found by a model that tested the ledgers. The status advised a submit that was then refused.

**Cause.** The advice was printed for every unfinished upload.

**Fix.** The status has `manifest_lost`, also for an emptied one. It then names the spare, and drops the advice. Nothing puts the manifest back by itself: ledgers may not write under `jobs/`, and a placer takes a missing manifest for a deletion, which a repeated upload must not undo.

**Test.** `TestAnUploadWhoseManifestIsLostIsNotAdvisedToSubmitAgain`.
