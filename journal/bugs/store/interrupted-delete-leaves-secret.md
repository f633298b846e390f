# An interrupted `delete` left the job's secret

**Found by** a model that tested the customer's commands. The same command then found no such job, and the folder stayed. So did that of a rerun.

**Cause.** Names and reruns were looked up only in the cluster's list, which drops a job as its deletion begins.

**Fix.** `delete` also looks among the profile's folders. With a job's folder go those of the reruns that needed it, also if they do not open, and each record goes last.

**Test.** `TestWhateverBefallsACommandItsRepeatGivesAWholeJob`, which kills each command at each step.
