# K26: a job stood still behind an owner who was fetching its data

**Found** in the project's own records, and shown by a model that tested data. The owner was blamed for taking no work, and no hour ever counted.

**Fix.** The hold says how many are fetching. If only they could help, the hour counts. A job whose limit is already above half the cap has no margin to keep, and waits two minutes.

**Not chosen.** Two minutes for every job. Dealing starts when half of the owners have the data, so slow links would then take the margin of any tight job.

**Test.** `TestAJobDoesNotStandStillForEverBehindOwnersWhoFetchItsData`.
