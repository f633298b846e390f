# A burst of submits took a ledger past its memory

**Found by** a model, on real processes: 3,000 submits at once, on ledgers that were given 512 MiB.

**Cause.** The heap was only 140 MB. But 2,239 goroutines were in `erase.After`, which grows a stack to 256 KiB so that it can wipe it.

**Fix.** Calls that hold a secret take at most 8% of memory in such stacks, and one account half of that. The rest wait on small ones.
The leader's peak went from 717 MiB in one run to 533 and 540 in two. That counts the program itself, which `GOMEMLIMIT` does not, and 300 submits take it to 510.

**Test.** `TestTheStacksOfCallsWithSecretsTakeUnderATenthOfMemoryAndLeaveRoomForOthers` has the bound. Only the bug's script measures the process.
