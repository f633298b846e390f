# An emptied pointer barred a model for good

Found by a model that tested the ledgers. Every submit with that data exited with 5, and a deletion left five blobs.

**Cause.** A pointer that was too short could be neither created nor read.

**Fix.** One that is cut or zeroed names no copy. A job then takes a copy of its own, and the next removal of an unused copy deletes the pointer. A job's own note of its copy counts as missing if it is cut.

**Test.** `TestADamagedPointerBarsNoJobAndKeepsNoData`.

**Cost.** Until that removal, each job stores the data again.
