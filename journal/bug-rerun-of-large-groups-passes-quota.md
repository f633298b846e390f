# A rerun of large groups passed its quota

**Found by** a model that fixed the quota of reruns.

**How it showed.** Two groups of 2,000 documents reserved room for ten.

**Cause.** No server knows a group's documents.

**Fix.** The client says how many it runs. `Terms.Validate` also bounds a job's documents now, as only the manifest did.

**Test.** `TestARerunReservesRoomForTheDocumentsThatItDeclares`.

**Cost.** A client that says nothing, or too few, still gets the average. To end its job for that would end honest ones of `c84e5ac0`.
