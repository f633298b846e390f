# A salvage read nothing from a read-only disk

**Found by** a model that tried to break the fixes for restores. With sound folders on a read-only mount, `backup --salvage` said that none of the disks had the directory. `7781b03` does the same.

**Cause.** A salvage opened files as a running replica does, for writing too.

**Fix.** It opens them only for reading (`store.ReadOnlyDir`), and syncs none, which some systems refuse for such a file.

**Test.** `TestASalvageOpensNothingForWriting`.

**Cost.** None.
