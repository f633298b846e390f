# Machines that have left still count as their owners' memory

- **Found by:** a model that tested the limit.
- **Showed:** A job stopped at 54 of 100 groups, where `plan` had said that its limit would rise.
- **Cause:** A shard never forgot a machine.
- **Fix:** One that is revoked, has left, or has not come for a day is no longer among its owner's.
- **Test:** `TestAMachineThatHasLeftNoLongerCountsAsItsOwnersMemory`.
- **Tried:** Forgetting a revoked machine at once. Its tasks were then dealt again without the usual wait, and a tight job's limit rose sooner. It now stays until those are no longer expected.
