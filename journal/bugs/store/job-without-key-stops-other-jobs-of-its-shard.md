# A job without its key stopped its shard's other jobs

- **Found by:** a model that moved the store as the manual says.
- **Showed:** With one job's key lost, a new job on its shard got no grant, and was held with the owners blamed.
- **Cause:** A letter that needed the missing secret was turned back whole, for ever, and a machine has one letter open at a shard.
- **Fix:** After 5 s without the secret, while the store answers, the leader hides the job: it drops its reports, and leaves its tasks out of lists and counts. The kernel keeps them, so they are sent again at no charge if the key comes back. Until then they count toward the most that a machine may hold at that shard.
- **Test:** `TestAJobWhoseKeyIsLostHoldsUpNoOtherAndGoesOnWhenItIsBack`.
- **Cost:** Results that were in hand for that job are computed again.
- **What did not work:** Turning the reports into tasks given back would spend the job's budget, and would not help a machine that asks for its list.
