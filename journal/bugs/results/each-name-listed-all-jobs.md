# Each name of a job listed all jobs again

**Found by** a model that tested a matter of 250 batches. Among 3,675 jobs each name took 0.38 s, before any row.

**Cause.** Each argument made its own connection, listed the jobs and opened every job's folder, for its further names.

**Fix.** A command does each of those once.

**Test.** `TestACommandListsTheJobsOnceHoweverManyNamesItIsGiven`.
