# The test of a key that no job owns could give the key a job

**Found by** a model that ran the tests at a load of 285. `TestAKeyThatNoJobOwnsGoesThoughNoLeaderLasts` failed once, with two keys of one job left after 30 restarts.

**Cause.** The test was wrong. It made the store refuse keys, killed `submit`, and at once lifted the refusal. A call that `submit` had repeated could still be on its way. It then stored a second key and bound the job, which was held for lack of owners, and rightly kept its keys.
The failed run did not list the jobs. Lifting the refusal before the kill gives what it showed: two keys in one folder, which outlast the restarts.

**Fix.** The store goes on refusing new keys, and only allows removals again. The test's limits and what it asserts are unchanged.
