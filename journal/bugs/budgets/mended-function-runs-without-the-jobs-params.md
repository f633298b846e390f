# A mended function ran without the job's parameters

**Found by** a model that followed the advice of `results`. `finish --function` gave ten wrong rows, which counted as sound.

**Cause.** A module that is named anew does not get the job's parameters, and nothing asked for others.

**Fix.** Where its rows go beside those of a job that has parameters, a module that reads them is refused without `--params`. Passing the job's on was rejected, since another module may read them otherwise. A module that lacks its data was refused already.

**Test.** `TestAMendedFunctionIsNotRunWithoutParameters`.
