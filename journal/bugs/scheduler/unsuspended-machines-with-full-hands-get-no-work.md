# A machine that was suspended with a full hand never got work again

**Found by** a model that tested the [fix for a forgotten task](unsuspended-machine-never-gets-its-task-again.md). Seven idle owners were dealt nothing, and the job was held as if they took no work.

**Cause.** The machine had forgotten its tasks, and the shard still counted them, so it had no room. It was told what it holds only if one of those was recalled, and others had done them all.

**Fix.** A machine whose hand is full, and which disowns a task that is no longer waited for, is told as well, at most once in 10 s. It then asks for the list.

**Not chosen.** Leaving such tasks out of the count. A machine could then draw without bound by keeping its tasks.

**Test.** `TestAMachineThatForgotAFullHandWhileItWasSuspendedGetsWorkAgain`.
