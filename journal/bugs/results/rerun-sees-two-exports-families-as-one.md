# A rerun saw two files' families as one

**Found by** a model that tested the customer's commands. All 200 documents were labelled beside another custodian's.

**Cause.** The question was skipped under `each`, and the job did not record that.

**Fix.** It does. `rerun` and `finish` then want `--joined-families shared` before a function without `each`. An earlier release's job has no such record.

**Test.** `TestAFunctionOfWholeFamiliesIsNotRunOnFilesThatWereJoinedUnasked`.
