# Running jobs blocked every deletion

- **Found by:** a model that tested conditions in the field.
- **How it showed:** Beside thousands of running jobs, on a store that lists slowly, `delete` of a finished job never succeeded.
- **Cause:** To learn the names of earlier incarnations, a deletion listed the key of every running job, and had 10 s for that.
- **Fix:** It takes the names from the directory, which records at a restore every incarnation that has keys or marks. Every release with job keys kept that record. So a deletion lists only its own job's keys. The sweep of keys, which must list them all, now runs for as long as its listing moves.
- **Rejected:** Listing only the top folders. That needs a further operation in every store, with versions and unfinished uploads, for what the directory knows.
- **Cost:** None.
- **Test:** `TestADeletionDestroysItsJobsKeysInEveryIncarnationAndListsNoOthers`.
