# Batches repeated each other's local rows

**Found by** a model that tested batches. A known text under a new ID got a row in every later batch, so `results` refused the matter.

**Cause.** A document that was kept was on no list under its ID.

**Fix.** It is on its job's list: see [the family that was sent](../inputs/local-family-sent-by-next-batch.md).

**Test.** `TestBatchesOfAGrowingExportGiveEachDocumentOneRow`.
