# Kept modules took a worker past its memory

**Found by** a model that followed up a suspicion about [modules that take turns](../worker/modules-compiled-again-at-every-turn.md). With eight modules of 25 MiB kept, a call that used 231 MiB of its limit had a worker of 384 MiB at 450 for as long as it ran.

**Cause.** Such modules stay in memory that calls have not lately touched, and that was looked at again only when the next task started.
By reading, the collector also let garbage grow to the size of the modules, as far as the whole of `--memory`.

**Fix.** When the pool's measurement finds too little room, idle modules go at once, after idle processes and before any busy one. A worker's garbage is collected at 16 MiB.
The same worker now peaked at 389 MiB, in two samples 20 ms apart, which is [K23](../ledgers/k23.md).

**Cost.** A large call or compile can cost other jobs their modules.

**Test.** `TestAnIdleModuleGoesWhileACallNeedsItsRoom`, `TestGarbageDoesNotGrowWithTheModulesThatAreKept`.
