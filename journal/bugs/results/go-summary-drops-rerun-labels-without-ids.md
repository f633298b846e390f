# Without IDs, a rerun's summary left out accepted groups

**Found by** a model that tested the Go client and batches. Ten accepted groups with two failed documents each gave no counts.

**Cause.** A group with no result counted as one missing label, which beat two failures.

**Fix.** Rows are [chosen by what they tell](finished-rows-change-later.md), and any result tells more than none.

**Test.** `TestAResultWithFailedDocumentsIsBetterThanNoneInAJobWithoutIDs`.
