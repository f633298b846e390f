# Modules were still dropped if a round of them took over a minute

**Found by** a model that tried to break the fix of [modules that take turns](modules-compiled-again-at-every-turn.md). 26 jobs, each with its own module, did 0 of 5,200 groups in 305 s on one-core workers with 1 GiB.
With 2 GiB they finished. `7781b03` kept 32 modules whatever their size, so this came from [the bound on them](old-modules-stay-in-workers-memory.md).

**Cause.** A module that came back was spared only if it had been used in the last minute. While every turn cost a compile a round took longer, so it was dropped again, which kept the round long.

**Fix.** The minute is gone. A module that came back stays until [its room is really needed](../budgets/kept-modules-pass-workers-memory.md), or it has been unused for 10 minutes.
One that is dropped for its age and needed again counts as having come back too, so a longer round ends in [the machine taking fewer jobs at a time](too-many-modules-take-turns.md).

**Cost.** Modules past a quarter of `--memory` are still compiled twice. Those of jobs that have ended keep their room for 10 minutes, in which fewer tasks may run at once.

**Test.** `TestModulesThatTakeLongTurnsStayToo`.
