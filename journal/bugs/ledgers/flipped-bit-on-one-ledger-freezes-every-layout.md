# A flipped bit in a ledger's note froze every layout

Found by a model that tested the ledgers. A replacement was called whole before it began, and never ended.

**Cause.** The note had no checksum, and the layout with the highest version wins.

**Fix.** The [checksum of every small file](flipped-bit-on-one-ledger-voids-placer-revocations.md).

**Test.** `TestNoDamagedFileOfADataFolderIsBelieved`.
