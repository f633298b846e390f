# A rerun of large groups passed its quota

**Found by** a model that fixed the quota of reruns.

**How it showed.** Two groups of 2,000 documents reserved room for ten.

**Cause.** No server knows a group's documents.

**Fix.** The client says how many it runs. `Terms.Validate` also bounds a job's documents now, as only the manifest did. A rerun whose client says nothing reserves for the most that it could have. One that stores more than it reserved is cancelled, as any other job is.

**Test.** `TestARerunReservesRoomForTheDocumentsThatItDeclaresOrElseCouldHave`, `TestOnlyARerunThatUnderstatesItsDocumentsIsCancelledForItsLargeResults`.

**Cost.** A client of `c84e5ac0` needs more free quota for `rerun --failed` than a new one, though no more than that release's servers asked.

**A wrong guess.** The first fix gave a silent client the average, and so could cancel no rerun, for fear of ending honest ones.
