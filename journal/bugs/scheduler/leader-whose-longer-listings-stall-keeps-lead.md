# A leader whose longer listings stalled kept the lead

- **Found by:** a model that tested [the fix before](../store/leader-whose-listings-fail-keeps-lead.md), with a proxy that passed one ledger no listing of over 1,400 bytes, as a wrong MTU would.
- **Showed:** Every submit of a customer with a few earlier jobs exited with 5, and the status said "whole".
- **Cause:** The trial after a failed listing was of an empty prefix, whose answer fits in one packet.
- **Fix:** If that passes, the ledger and its peers try the first page of the listing that failed. It counts only if it fails or stalls, so a thin line moves no lead.
- **Test:** `TestALeaderGivesWayWhileOneKindOfItsRequestsFails/longer-listings-stalled`.
- **Cost:** One more listing after each that fails, and a page from each ledger every 5 s while the fault lasts.
