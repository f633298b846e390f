# A merge's dry run never ended

- **Found by:** a model that tested operators' commands.
- **How it showed:** With more archives than the store gave in half a minute, `owners merge --dry-run` exited with 5, and so did each repeat.
- **Cause:** One call opened every archive, told the command of no headway, and kept nothing when the command hung up.
- **Fix:** The dry run is a call of its own, in pages of whole uploads. A page begins uploads for 10 s, finishes those, and says where the next starts. Bytes from the store and finished jobs count as headway. So nothing that moves is cut off, and a new leader or a broken line costs one page.
- **Rejected:** Keeping each job's effect at the leader. That would be lost with the leader, and needs room for every proposed merge.
- **Cost:** Each page makes one pass over the jobs. A merge between two pages counts only in the later ones.
- **Tests:** `TestAPageIsNotCutOffWhileItMovesAndTheNextGoesOnFromIt`, `TestADryRunsPagesAreJoinedInTheOrderOfTheJobs`.
