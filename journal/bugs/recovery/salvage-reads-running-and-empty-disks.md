# A salvage read a running ledger's disk, and called an empty one damaged

**Found by** a model that tested the operator's tools. The first gave a backup that could lack what was acknowledged next, with no word. The second came after `cluster add`, before the new ledger had started.

**Cause.** The salvage did not look at the ledger's lock, and had one sentence for every copy that it could not read.

**Fix.** It refuses a folder that a ledger has locked. One that takes no lock at all is read as before. A copy with no folder is named as absent, since a disk cannot tell whether it never had one.

**Tests.** `TestTheDiskOfARunningLedgerIsNotSalvaged`, `TestASalvageNamesACopyThatItCannotReadThoughAnotherDiskHasTheGroup`.
