# A killed worker left its terminal at a low priority

**Found** earlier, and listed as a known issue. After `kill -9`, a second Ctrl-C or Ctrl-Z, the terminal's other programs stayed at nice 15.

**Cause.** Only the worker restored its session's weight, as it ended.

**Fix.** A worker that lowers its session first starts a keeper, a second process in a group of its own. The keeper restores the weight when the worker's end closes its pipe. Each second it also looks whether the worker is in the foreground, which covers Ctrl-Z, `bg` and `fg`.

**Test.** `TestAKilledWorkersSessionGetsItsPriorityBack`, which was expected to fail.

**Cost.** One idle process. Whoever kills the keeper too leaves the session lowered.
