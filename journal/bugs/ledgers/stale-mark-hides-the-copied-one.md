# A mark that was left in a bucket hid the one that a copy brought

**Found by** a model that tested the fix for [moved stores](../store/moved-store-loses-its-marks.md). A store went from a bucket to a folder and back, against the manual, without the bucket being emptied. Ledgers on old disks then served, and a revocation was undone.

**Cause.** A bucket looked for a copied cell, `KEY/NAME`, only if `KEY` was missing.

**Fix.** A process's first load of a cell lists it, and refuses it if a copied one was written later. An earlier one is passed over, since `KEY` was then made from it by hand.

**Test.** `TestACellThatWasLeftInABucketHidesNoLaterCopy`.

**Cost.** One listing for each cell, each time that a ledger starts.
