# A submit that was refused counted as sent after a restore

**Found by** a model that tested restores. A job was refused for its quota. After a restore its documents were "already sent, as a job which was deleted", and needed `--fresh-budget`.

**Cause.** A job's list is stored before the job opens, and stayed for a week if it did not. A restore takes any list of an earlier incarnation for that of a job which it may have forgotten.

**Fix.** A client that is refused withdraws the list. The ledger allows that only for a job that it does not know, and is not submitting (`withdrawList` in `control/lists.go`).

**Test.** `TestARefusedSubmitLeavesNoListForARestoreToFind`.

**Cost.** One call and one deletion after a refusal.

**Not chosen.** Trusting the register to name every job that opened: a copy of a running store can have the list and not the register's piece, and those documents would get a second budget.
So a submit that is killed between its list and its answer still counts as sent after a restore, as one that may have opened.
