# Five replicas kept only two copies

Found by a model that tested the ledgers. Two lost disks and the store's last write took 200 shown rows for good.

**Cause.** Escrow always aimed at two holders.

**Fix.** One rule, `suffice`, asks for a group's majority of holders, in at least two zones. Writes, passing on, handing over and the verdict that a blob is lost all use it.

**Test.** `TestFiveReplicasKeepACopyThroughTheLossOfTwoDisks`.

**Cost.** With five replicas copies take half as much disk again, and a write waits for two transfers, one after the other.
