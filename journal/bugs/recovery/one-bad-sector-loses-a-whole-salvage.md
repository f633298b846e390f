# One bad sector made a salvage drop a whole log

**Found by** a model that tried to break the fixes for salvages. One read of the last disk's log gave EIO, and `backup --salvage` said that no disk had the directory.

**Cause.** Only bytes that were read and found wrong counted as damage.

**Fix.** In a salvage, EIO in a log is damage too: what comes before it is kept, and the copy is named. A running replica still stops on it. A copy whose snapshot cannot be read is still of no use.

**Test.** `TestASalvageKeepsAllBeforeABadSectorAndSaysSo`, which tries every byte.
