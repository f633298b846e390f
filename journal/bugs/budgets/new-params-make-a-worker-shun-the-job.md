# New parameters made a worker shun a job

**Found by** a model that tested workers. The eighth prompt took 50 s, where the first took 8.

**Cause.** A module that was dropped under any parameters counted as dropped under all, and only a load with the same ones undid that.

**Fix.** `Loader.Dropped` takes the task's own parameters.

**Test.** `TestAModuleIsDroppedOnlyForTheParametersThatItHad`.
