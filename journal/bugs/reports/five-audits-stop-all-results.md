# Five audits that waited stopped all results

- **Found by:** a model that tried to break [an earlier fix](../scheduler/stalled-readers-stop-other-customers.md), which had brought it in.
- **Showed:** While five `transcript` calls waited for the store, other customers' `results` exited with 5.
- **Cause:** Each reserved room for the largest reply before it knew its own size, and kept it while it waited.
- **Fix:** A call that is still making its reply takes one of 256 places, of which an account may have 16. Bytes are counted only once they exist: a large manifest's while it is worked on, and a reply's while it is sent.
- **Test:** `TestAFewAuditsThatWaitForTheStoreHoldUpNobody`.
