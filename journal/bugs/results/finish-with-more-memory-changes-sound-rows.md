# `finish --function-memory` changed sound rows

**Found by** a model that tested the customer's commands. 120 of 840 rows changed.

**Cause.** `finish` looked at a running job again before it saved only if it had another module, data or parameters. Other limits change rows too.

**Fix.** It always looks.

**Test.** `TestFinishWithMoreMemoryReplacesOnlyRowsThatLackedTheirFamily`. The script's 120 rows are no longer sound, so it is ported to `scripts/bugs/rows`, with 900 more documents that only share their groups. It also wants every family whole at the end.

**Cost.** An interrupted `finish` of a running job cannot look, and so loses the rows since its last save.
