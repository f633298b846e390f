# A ledger that was only planned counted in a majority

Found by a model that tested the ledgers. After `cluster add`, and before the new host ran, one failure kept placers from starting, and a restored cluster from answering.

**Cause.** Admission counted the layout's members of the directory, which are only a goal.

**Fix.** Every ledger is asked, each answer names the voters that its replica knows, and the majority is of the newest of those.

**Test.** `TestALedgerThatIsOnlyPlannedIsInNoMajority`.

**Cost.** Each ledger asks all others every 2 s, and not only the directory's.
