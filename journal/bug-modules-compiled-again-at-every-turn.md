# Workers compiled a module again at every change of job

**Found by** a model that tried to break the fix of [old modules](bug-old-modules-stay-in-workers-memory.md), which caused it. Three jobs did 1 of 1,500 groups in two minutes.

**Cause.** Modules beyond a quarter of `--memory` were dropped, the one used longest ago first. Jobs take turns, so that was the next one needed.

**Fix.** A module that was dropped and needed again may stay, while it is used each minute, in memory that is set aside for calls and that they have not touched in the last 30 s.

**Cost.** Such a module is compiled twice. A compile, or a call that suddenly takes far more than those before it, can take the worker past `--memory` until its next task, as [K23](bug-k23.md) allows.

**Limit.** Modules that together pass the whole of `--memory` still push each other out. Leaving some jobs out of the bids for a time would mend that, and was not tried.

**Test.** `TestModulesThatTakeTurnsStayWhileTheirRoomIsOnlySetAside`.
