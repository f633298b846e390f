# An idle ledger with a full disk counted as sound

Found by a model that tested the ledgers. The restart that the status allowed cost the quorum.

**Cause.** The error of the disk's probe was dropped.

**Fix.** The status and `/readyz` give it. That alone left the script failing, since each probe gets the block of the last. So a disk with under 8 MiB free counts as full too, which only the script tests.

**Test.** `TestAnIdleLedgerWhoseDiskIsFullIsNamed`.
