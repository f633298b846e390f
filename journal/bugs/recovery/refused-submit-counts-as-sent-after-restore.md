# A submit that was refused counts as sent after a restore

**Found by** a model that tested restores. A job was refused for its quota. After a restore its documents were "already sent, as a job which was deleted", and needed `--fresh-budget`. `7781b03` does the same.

**Cause.** A job's list is stored before the job opens, and stays for a week if it does not. A restore takes any list of an earlier incarnation for that of a job which it may have forgotten.

**Fix.** The client asks whether the job has room, by the new call `has-room`, before it stores the list. That costs each submit a call. The script in `scripts/bugs/restore` shows it.

**Still open** for a submit that is refused or killed after that: `TestKnownAListWhoseJobNeverOpenedCountsAfterARestore`.

**Tried and undone.** A refused client withdrew its list, and the ledger deleted it unless it knew the job. That [could give a second budget](../budgets/late-withdrawal-deletes-an-open-jobs-list.md), which is far worse than a false refusal.

**Why a killed submit cannot be told.** Take a store that has the list and not the register's piece, and a backup from before both. A killed submit leaves that. So does a job that opened and was read, if the store was copied while it ran. Any further mark only moves the gap.
The customer's folder cannot settle it either, since it too may be an older copy.

**Thought through, and not built.** A refused client could have the directory end its upload for good, after which the list is safe to delete. Each such refusal would then cost a whole new upload, to spare a flag in the few that a restore follows.

**Not chosen.** Trusting the register to name every job that opened: a copy of a running store can have the list and not the register's piece, and those documents would get a second budget.
