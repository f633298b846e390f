# A second rehearsal gives its workers the real cluster's placers

**Found by** a model that tried to break the fixes for restores. Eight test workers were kept from a rehearsal that had used `add-placer`. The next rehearsal gave them all the real cluster's added placer, and one or two enrolled there.

**Cause.** A heartbeat gives only a digest of its machine's list. [A list that is not found](bug-fleet-never-hears-of-new-placer-after-restore.md) gets every added placer, and one from an earlier rehearsal is not found.

**Open.** Both other answers to such a list were tried for earlier finds, and each stranded machines after a true restore, which is worse: [the proved placers alone](bug-fleet-forgets-unproved-placer.md), and [no change](bug-fleet-never-hears-of-new-placer-after-restore.md).

**Not tried.** Keeping the whole list from machines that enrolled since the restore, which would strand one that a true restore forgot and that came back by an unproved placer. Sending the list itself in a heartbeat, which workers of `7781b03` do not.

**Test.** `TestKnownAMachineWhoseListIsNotFoundIsGivenUnprovedPlacers`, expected to fail.
