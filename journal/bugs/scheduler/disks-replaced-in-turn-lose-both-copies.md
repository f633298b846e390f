# Disks that were replaced in turn lost every copy

Found by a model that tested the ledgers. Three disks were emptied within seconds, each when the status said whole, and no copy of a new archive was left.

**Cause.** Holders compared copies every 30 s, and neither the status nor `/readyz` knew of a blob with too few.

**Fix.** A ledger that starts counts all ledgers' copies, and has the holders pass on those that are short. It is not ready until none is, and the cluster is not whole until it has heard every ledger. Later a blob counts as short only if two counts in a row find it so, since a busy cluster always has some on their way.

**Test.** `TestDisksThatAreReplacedInTurnLoseNoCopy` and `TestAnEmptiedLedgerIsNotReadyWhileACopyCannotBePassedOn`.

**Cost.** A ledger that has started while another is dead repeats the count every 5 s.
