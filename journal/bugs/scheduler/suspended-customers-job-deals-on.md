# Suspending a customer stopped no key

- **Found by:** a model that followed the manual.
- **Showed:** After `customers suspend` had returned, the customer's job was dealt and finished.
- **Cause:** Shards heard only of owners' and machines' standings.
- **Fix:** The feed lists each shard's jobs whose customers are suspended, and the policy deals none of them. It hears that before the shard applies the version, and a new leader deals nothing until it has heard. Results of tasks that are out still count, and the status gives the reason.
- **Test:** `TestASuspendedCustomersJobDealsNothingUnderAnyLeaderUntilItIsUnsuspended`.
