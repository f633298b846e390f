# A late withdrawal deleted the list of an open job

**Found by** a model that tried to break the fixes for restores. A submit was refused, and the store took 6 s to delete its list. By then the repeated submit had opened the job.
Colleagues' submits were refused, and after a restore with `--register-lost` the documents got a second budget. No release had it.

**Cause.** The [first fix for refused submits](../recovery/refused-submit-counts-as-sent-after-restore.md) deleted a key that the repeat uses again. No lock or wait rules out a deletion that has timed out.

**Fix.** That fix is undone, with its call. A list is deleted only when its upload can never open.

**Test.** None was added, since no call deletes such a list now. The finder's script passes.

**Cost.** The older bug is open again.
