# Successors took a log from the store that a leaving ledger had

With all three ledgers being replaced and two of their disks lost, the cluster asked for `vouch`, though the third had everything. `TestLedgersThatAreBeingReplacedComeBackEmptyToFinishTheMove` showed it.

An empty replica asks the members that the layout gives it, and those were the three successors. All were empty, so they took the log from the store, which leaves a doubt.

They now ask the leaving ledgers too. One that never had the log gives no answer, so those are awaited for only 15 s. Making them seeds would have let one such ledger stop every recovery.

That test also lost two disks before the third ledger had read the new layout, in about one run of ten. It had relied on a merge's wait for the register, which is gone. It now waits for that reading, and demands the same.
