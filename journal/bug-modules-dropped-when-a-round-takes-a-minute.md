# Modules are still dropped if a round of them takes over a minute

**Found by** a model that tried to break the fix of [modules that take turns](bug-modules-compiled-again-at-every-turn.md). 26 jobs, each with its own module, did 0 of 5,200 groups in 305 s on one-core workers with 1 GiB.
With 2 GiB they finished. `7781b03` kept 32 modules whatever their size, so this comes from [the bound on them](bug-old-modules-stay-in-workers-memory.md).

**Cause.** A module that came back is spared only if it was used in the last minute. While every turn costs a compile a round takes longer, so it is dropped again, which keeps the round long.

**Open.** Nothing was tried yet. The minute could leave out time spent compiling, or be as long as `keepModules`.

**Test.** `TestModulesThatTakeLongTurnsStayToo`, which is expected to fail.
