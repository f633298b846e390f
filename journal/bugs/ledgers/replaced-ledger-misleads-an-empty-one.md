# A replaced ledger misled an empty one

- **Found by:** a model that tested changes of membership.
- **Showed:** A ledger that had been replaced while down booted again. One with an empty disk then never caught up, and the status advised a restore.
- **Cause:** A ledger did not look in the store if any peer answered, even one that knew no more than itself.
- **Fix:** It looks unless it has found the directory's leader, and its replicas [get the new members](old-disk-never-catches-up.md).
- **Test:** `TestAReplacedLedgerThatBootsAgainMisleadsNobody`.
