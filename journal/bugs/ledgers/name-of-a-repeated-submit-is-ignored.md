# The name of a repeated submit was ignored

**Found by** a model that tested pipelines of dataframes.

**How it showed.** The submit exited with 0, and `status` of that name with 4.

**Cause.** A repeat returned the job that exists, with no look at the name.

**Fix.** The job's folder keeps the further name, and commands that take a job find it there. The cluster, and so `capline jobs` and the console, keep the first.

**Test.** `TestANameOpensTheJobThatItWasAskedFor`.

The first try refused such a repeat. That broke the documented exit code 0 for the same documents and terms, which an existing test relies on.
