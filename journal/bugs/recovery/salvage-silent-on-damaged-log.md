# A salvage dropped a damaged log whole, in silence

**Found by** a model that tested restores. With one bit flipped late in a shard's log, `backup --salvage` exited with 0, and the restored job had none of its 1,700 labels.

**Cause.** A salvage read the folder as a starting replica does, which gives up a damaged log because its peers have it. It then took the snapshot for all that the disk held.
It also dropped the error of a disk that could not be read at all, if another had the group.

**Fix.** `store.ReadSound` keeps the log up to the first entry that does not follow. The salvage names each copy that is damaged, unreadable or missing from a ledger that should hold it, and `--json` has them under `damaged`.
Entries after the damage are not used, since a state machine cannot skip one.

**Tests.** `TestASalvageKeepsAllBeforeAFlippedBitAndSaysSo`, `TestASalvageNamesACopyThatItCannotReadThoughAnotherDiskHasTheGroup`.
