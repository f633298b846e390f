# `finish` refused the very input of a job that `7781b03` misread

**Found by** a model that tried to break the fixes for misread inputs, with a CSV whose lines end in CR CR LF. `finish` exited with 2, and blamed the input.

**Cause.** Only `submit` read an input again as that release did.

**Fix.** When the input is not the job's, `finish` tries that reading too, and says so if it fits. Each document is checked against the job as before.

**Cost.** A wrong input is read twice before it is refused.

**Test.** `TestFinishReadsAnInputAsItsJobDid`.
