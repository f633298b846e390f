# A port that a local cluster had picked was taken

**Found by** a full run of the tests on a very busy machine. A new ledger could not listen in `TestAnArchivesCopiesOutlastTheReplacementOfEveryLedger`.

**Cause.** A port is tried by listening on it. A child that another goroutine starts just then has a copy of that socket until its program runs, which takes long on a starved machine. The failed run left no record of who had the port, so this is the one cause that could be shown. No drill has a fixed port in that range.

**Fix.** `freeport.Check` holds back forks while it listens.

**Test.** `TestAReservedPortIsFreeWhileOtherProgramsStart` failed 5 runs of 5 without the fix, and none of 40 with it.

**It came back.** A later run lost a port in `capline up`, which forks nothing while it picks. Who took it is again unknown; a cluster that is being restarted holds no guards, and is the likeliest.
So a port that was in use within the last minute is now picked last, and a new cluster that loses one is founded again on others. `TestANewClusterTakesOtherPortsIfOneIsTakenFromIt` shows the latter.
