# After a salvage, a new machine inherited a revoked machine's bar

**Found by** a model that tested restores. 5 of 8 jobs never finished.

**Cause.** A salvaged shard was ahead of its directory by a machine that it barred. The directory gave that number again, and had no reason to mention it.

**Fix.** A restore lifts each shard's bars on numbers above the directory's last. The register still bars the revoked machine itself, by its key.

**Test.** `TestAShardKeepsNoBarOnANumberThatTheDirectoryWillGiveAgain`.
