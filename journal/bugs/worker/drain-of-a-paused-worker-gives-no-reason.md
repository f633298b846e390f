# A drain of a paused worker gave no reason for waiting

**Found** as a lead, and confirmed in the code by a model that fixed workers. `drain` said only "Waiting for the worker and the cluster", while frozen work waited for `resume`.

**Cause.** The command dropped the worker's answer to the order.

**Fix.** It says at once that the worker is paused or rests, and what ends that.

**Test.** `TestADrainOfAPausedWorkerSaysWhatItWaitsFor`.
