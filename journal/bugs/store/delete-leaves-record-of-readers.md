# The record of who read what was written after `delete` had succeeded

**Found** by a model that raced a rerun against a deletion.

**Cause.** A deletion waited for a shard that was writing an archive, but not for one that was saving charges.

**Fix.** The shard notes the write, and then asks the directory whether the job is deleted. So either the deletion waits, or nothing is written. A deleted rerun's purge also removes the charges if the documents have gone.

**Test.** `TestADeletionWaitsForChargesThatAreBeingSaved`.

**Cost.** One more entry in the directory's log for each rerun.
