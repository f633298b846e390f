# Other jobs' writes hid a refused folder

Found by a model that tested the ledgers. A third of the runs of `cluster status` said nothing of a job whose results the store refused.

**Cause.** Any success under `archives/` cleared the failure.

**Fix.** A failure stands for its 15 s, or until its own folder is written.

**Test.** `TestAnotherJobsWriteDoesNotHideARefusedFolder`.
