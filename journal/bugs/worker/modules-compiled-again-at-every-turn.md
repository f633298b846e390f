# Workers compiled a module again at every change of job

**Found by** a model that tried to break the fix of [old modules](old-modules-stay-in-workers-memory.md), which caused it. Three jobs did 1 of 1,500 groups in two minutes.

**Cause.** Modules beyond a quarter of `--memory` were dropped, the one used longest ago first. Jobs take turns, so that was the next one needed.

**Fix.** A module that was dropped and needed again may stay, while it is used each minute, in memory that is set aside for calls and that they have not touched in the last 30 s.

**Cost.** Such a module is compiled twice.

**Later.** [The minute](modules-dropped-when-a-round-takes-a-minute.md) was a bug, such modules [could pass `--memory`](../budgets/kept-modules-pass-workers-memory.md), and [more than fit](too-many-modules-take-turns.md) still pushed each other out.

**Test.** `TestModulesThatTakeTurnsStayWhileTheirRoomIsOnlySetAside`.
