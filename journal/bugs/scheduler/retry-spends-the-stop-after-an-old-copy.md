# A call's retry spent the one stop after a restore on an old copy

**Found by** a model that tested the operator's tools.

**How it showed.** A placer froze during a submit, which then exited with 0. An owner read up to 155 documents under a cap of 100.

**Cause.** The stop was spent when the refusal was made, and not when it arrived.

**Fix.** The cluster refuses until the client has answered by the new call `heed`.

**Test.** `TestACallWhoseReplyIsLostDoesNotSpendTheStopOnAnOldStore`.

**Cost.** A client of an earlier release cannot answer, so it is stopped as before.
