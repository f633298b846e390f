# A paused worker went on downloading

**Found by** a model that tested workers. It fetched 200 MB for a job of which it had no task.

**Cause.** Any task that had started, even a frozen one, allowed every download.

**Fix.** Each file is judged by itself. A halted machine fetches nothing, and one that takes no more work only what its tasks read. A task does not give up on its data while the machine is halted.

**Test.** `TestAPauseHoldsWhateverOrdersCameBeforeOrAfter`, which gives seeded random orders.
