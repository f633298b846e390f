# A busy shard cannot leave a slow store

- **Found by** a model that tested ledgers.
- **Showed:** In four runs of six, the job's shard stayed for 41 s or more after an idle one had moved.
- **Steps:** Add 1 or 2 s to each of one leader's requests to the store, while a job with large results runs.
- **Cause, by reading:** Raft sees an acknowledgement only once the mark covers it. A transfer needs the heir to have the last entry, and gives up after one election timeout, which two slow writes of the mark outlast.
- **Fix:** The leader renews a handover while the heir and a quorum have acknowledged more than the mark covers. No entry is added meanwhile, so that ends.
- **Cost:** Proposals wait for about two writes of the mark, once.
- **Test:** `TestABusyLeaderGivesWayThoughItsMarkIsSlow`.
