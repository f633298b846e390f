# A second rehearsal gives its workers the real cluster's placers

**Found by** a model that tried to break the fixes for restores. Eight test workers were kept from a rehearsal that had used `add-placer`. The next rehearsal gave them all the real cluster's added placer, and one or two enrolled there.

**Cause.** A heartbeat gives only a digest of its machine's list. [A list that is not found](fleet-never-hears-of-new-placer-after-restore.md) gets every added placer, and one from an earlier rehearsal is not found.

**Fix.** A list that is not found has an address that the answer lacks. So a worker puts off any answer that both takes and gives placers, and at once sends a heartbeat that names only those that stay (`asksAgain` in `agent/added.go`).
The directory finds that list, and answers by its usual rule. The worker's own list changes only then, so it is never shorter meanwhile. No ledger or message changed.

**Test.** `TestAMachineWithAStrangeListLearnsOnlyTheProvedPlacers`. The case that first showed it passes on real processes.

**Cost.** One more heartbeat from a machine that hears of an addition and a removal together. After a true restore, one that had a placer from before the backup now hears of an unproved one when the others do, [which can strand it](../worker/worker-with-a-moved-placer-gets-none.md).

**Left.** Workers of `7781b03` take the first answer, and with over 13 listed the second may not be found either. `TestKnownAMachineWhoseListIsNotFoundIsGivenUnprovedPlacers` is expected to fail.
Both other answers to such a list were tried for earlier finds, and each stranded machines after a true restore, which is worse: [the proved placers alone](../ledgers/fleet-forgets-unproved-placer.md), and [no change](fleet-never-hears-of-new-placer-after-restore.md).

**Not tried.** Keeping the whole list from machines that enrolled since the restore, which would strand one that a true restore forgot and that came back by an unproved placer.
