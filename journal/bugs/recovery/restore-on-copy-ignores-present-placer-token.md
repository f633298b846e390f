# A restore on a copy of the store let a shut-out placer back

**Found by** a model that tried to break the fixes for restores. The config was the present one, and the store's copy was older.

**Cause.** The fix for [the kept config](restore-lets-shut-out-placer-back.md) took the store for the newer of the two, always.

**Fix.** If the store has known every token since the founding, a token that it never knew is newer, and counts as an edit.
In an upgraded cluster that token may as well be from before the upgrade. One of the two was shut out, so only tokens that both have are taken, until the operator sets a new one.

**Test.** `TestARestoreWithATokenThatTheStoreNeverKnewLetsNoOtherIn`.
