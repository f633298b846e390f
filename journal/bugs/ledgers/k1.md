# K1: a mild overload held a sound job and blamed its owners

**Found** in the project's own records, in a model of the fleet.

**Cause.** Placers that are short of credit offered no bids of the owners whom the job needed, and the shard took those for owners who leave work.

**Fix.** After 25 idle seconds the shard calls them, which needs no credit, and deals one fresh card to a bid that comes. So the job goes on and is not held. The placers' [lines move](k28.md) too.

**Still so.** A placer that drops chosen bids can still hold a job, as it can stop one. The reason then counts the owners of whom no bid was passed on, and no hour raises the limit.

**Test.** `TestAJobWhoseBidsAreNotOfferedGoesOnSlowlyAndBlamesNobody`.

What is left falls under the known issue `k27-owners-who-never-bid-hold-job`.
