# The dry run of a rerun in slices said that the fleet was enough

- **Found by:** a model that tested jobs in slices.
- **How it showed:** A job was cancelled with one slice well ahead of another. The dry run of its rerun found room, and the rerun was held.
- **Cause:** The plan weighed each owner's reads of all slices against the whole cap. Room that is left in one slice is of no use to another.
- **Fix:** The client says how many groups it would run in each slice, and the plan goes by the neediest.
- **Cost:** `plan-rerun` has a new optional field. A status's hint of what a rerun would lack does not know the groups by slice, and so can still say too few owners. Whether owners who are offline are needed is still judged for the whole job.
- **Test:** `TestARerunsPlanGoesByItsNeediestSlice`. The script took the wrong plan as its set-up. Its port adds as many owners as the plan lacks, and then requires that the plan finds room and the rerun finishes.
