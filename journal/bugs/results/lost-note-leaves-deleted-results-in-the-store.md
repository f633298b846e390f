# A deletion left an unfinished upload of the archive

Found by a model that tested the ledgers. After a power cut that took the upload's note, the deleted job's archive could still be completed.

**Cause.** Every archive went in parts, and only the store's own note had its key.

**Fix.** A ledger has spooled the blob by then, so it gives the size, and up to 16 MiB goes in one request. A larger blob's key is first noted beside the job's spare manifest, where copies cover it, and a deletion removes each such key by name.

**Test.** `TestABlobGoesInOneRequestOrItsKeyIsNotedFirst` and `TestAWriteInPartsThatLeftNoTraceIsDeletedByItsWholeKey`.

**Cost.** One more small write for each large blob, and one more listing for each deletion.

**Script.** Its small archive no longer goes in parts, so it says "right" without a power cut. The port in `scripts/bugs/ledgers` has one of 18 MB, demands the power cut, and shows the bug on `c84e5ac0`.
