# A leader's own uploads unseated it

**Found by** a model that tested slow lines. With 8 Mbit/s and a queue of 500 ms between each ledger and the store, the lead changed 22 times, and 2 of 8 large results arrived. `c84e5ac0` had no change.

**Cause.** A small request behind the leader's own segments was compared with one on a follower's idle line.

**Fix.** If a large write ran throughout the slow request, rates are compared instead: the most that this line can have carried, against a peer's write of 2 MiB.

**Test.** `TestALedgerWhoseOwnWritesFillItsLineAilsOnlyIfAPeersIsThicker`.

**Cost.** While a leader's line is full, each other ledger writes and deletes 2 MiB a minute.

**Wrong guess.** To excuse all slowness while large writes move. A leader with a thin line would then keep the lead beside peers with thick ones.
