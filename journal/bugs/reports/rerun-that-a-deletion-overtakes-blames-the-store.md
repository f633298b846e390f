# A rerun that a deletion overtook blamed the store

- **Found by:** a model that ran the recorder, with seed 9720.
- **Showed:** `rerun` raced the deletion of its job, and told the operator to put a blob back.
- **Cause:** The cluster removes blobs itself, so a missing one is lost only if a second look at the directory gives no reason. Reads through a shard took that look, and reads of charges did not.
- **The same mistake:** Holding each read in turn showed more. `rerun` was refused for a restore that never was, `status` and `given` said that the record was partial or damaged, and reading a pack back said that documents were lost.
  `cluster status` named a deleted job's archive as lost for up to 5 s. And no deletion was needed: a run's charges also go once a later run is archived.
- **Fix:** Every call that misses a job's blob takes the look in `control/overtaken.go`. It then says that the job was deleted, or is repeated if the runs have changed. A ledger asks whether an archive is still wanted before it notes a fault.
- **Tests:** `TestACallThatADeletionOvertakesDoesNotBlameTheStore` and `TestACallThatALaterRunOvertakesDoesNotBlameTheStore`. They hold each of a call's reads in turn. Their first form also held the read that ends a write, for which a deletion rightly waits.
- **Cost:** A barrier at the directory for each read that finds nothing. That is each status of a job whose deleted rerun left no handout.
- **Left:** A shard that is feeding charges to a rerun as its documents are deleted may still log the missing blob, once.
