# A family that `7781b03` kept was sent by a batch with nothing else of its job

**Found by** a model that tried to break the fixes for kept families. After `login --share` or `delete`, two owners read all of it.

**Cause.** Only its IDs are on record. Since another matter may be numbered alike, they counted only beside a document that the job had sent.

**Fix.** Without such a document they now count unless there is evidence against them: the IDs of sent documents with other texts, or only some of the kept IDs, in no family. As they may still be other documents, they are not left out, but get their rows on the customer's machine.

**Cost.** Another matter that has only those IDs of the job is kept too. `submit` says so, and `--large-families accept` sends it.

**Test.** `TestWhatTheLastReleaseKeptIsKeptByABatchWithNothingElseOfItsJob`.
