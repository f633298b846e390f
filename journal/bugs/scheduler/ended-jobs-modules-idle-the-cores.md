# Modules of ended jobs kept a worker to one core

- **Found by:** a model that tried to break the keeping of modules that take turns, which had brought it in.
- **Showed:** After 13 modules of 30 MiB had each been used twice, a worker of 4 cores and 512 MiB ran one task at a time, until they expired.
- **Cause:** A module that came back stays until calls touch its room, but no second task started unless all modules fitted beside it.
- **Fix:** One that came back, has been unused for a minute and is not wanted by the task or a running one no longer counts against the start. It still stays until its room is touched.
- **Cost:** Within that minute, and while such jobs take quick turns, cores may still idle. That spares the compiles.
- **Test:** `TestAModuleThatCameBackAndIsLongUnusedKeepsNoTaskWaiting`.
