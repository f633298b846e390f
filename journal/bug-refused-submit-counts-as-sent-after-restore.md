# A submit that was refused counts as sent after a restore

**Found by** a model that tested restores. A job was refused for its quota. After a restore its documents were "already sent, as a job which was deleted", and needed `--fresh-budget`. `7781b03` does the same.

**Cause.** A job's list is stored before the job opens, and stays for a week if it does not. A restore takes any list of an earlier incarnation for that of a job which it may have forgotten.

**Fix.** The client asks whether the job has room, by the new call `has-room`, before it stores the list. That costs each submit a call. The script in `scripts/bugs/restore` shows it.

**Still open** for a submit that is refused or killed after that: `TestKnownAListWhoseJobNeverOpenedCountsAfterARestore`.

**Tried and undone.** A refused client withdrew its list, and the ledger deleted it unless it knew the job. That [could give a second budget](bug-late-withdrawal-deletes-an-open-jobs-list.md), which is far worse than a false refusal.

**Not chosen.** Trusting the register to name every job that opened: a copy of a running store can have the list and not the register's piece, and those documents would get a second budget.
