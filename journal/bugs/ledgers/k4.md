# Ledgers and store that are rolled back together pass the cap unnoticed

**Found** in the project's own records. It was taken for unfixable, for the reasons below. [rollback-stamps.md](../../rollback-stamps.md) says where those were wrong, and fixes it.

**How it shows.** The disks and the store go back to before a job dealt anything. It runs again, and an owner has keys from both runs.

**Why no fix exists.** The cluster's whole state is then, byte for byte, one that it was once in and rightly served from. Any rule that stops it now would have stopped it then.
Only volunteers remember more. They are the ones whom the cap binds, so an owner who wants more keys stays silent, and if their word could stop a cluster any one of them could.
A third place that remembers would help only until it is rolled back too, and the store already is that place.

**Test.** `TestLedgersAndStoreThatAreRolledBackTogetherServeNothingUntilARestore`.
