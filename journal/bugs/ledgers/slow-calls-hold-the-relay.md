# One customer's waiting calls held a placer's line

- **Found by:** a model that tested what one customer can do to others.
- **Showed:** With 3,000 calls of `delete` waiting, another customer's `jobs` took 20 s.
- **Cause:** A call kept one of its placer's 256 places while it only waited.
- **Fix:** As for [unread replies](../scheduler/stalled-readers-stop-other-customers.md): a call leaves the line once the ledger has counted it against its account, which may have 1,024.
- **Test:** `TestOneCustomersCallsThatNeverEndHoldUpNoOtherCustomer`.
