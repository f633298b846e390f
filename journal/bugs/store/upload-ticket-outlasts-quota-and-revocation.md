# An upload ticket outlasted quota, deletion and revocation

- **Found by:** a model that tested quotas.
- **Showed:** With a quota of 10 MiB a customer stored 192, as data that its jobs did not use.
- **Cause:** A job's header was counted once, at its submit, and a ticket let it grow for a day.
- **Fix:** For any blob but a pack, a placer asks the directory's leader, which refuses once the job is admitted or deleted, or while its customer is barred. The submit also counts the blobs that were allowed and have not arrived. A blob that is in the store may be sent again.
- **Test:** `TestATicketAddsNoBlobOnceItsJobIsAdmittedOrItsCustomerBarred`.
- **Cost:** One call to the ledgers for each module, manifest and part of data, which therefore cannot be uploaded while the directory has no leader.
- **What did not work:** Closing a job's slots in the store would not outlast `delete`, which must remove them, and says nothing of a revocation.
