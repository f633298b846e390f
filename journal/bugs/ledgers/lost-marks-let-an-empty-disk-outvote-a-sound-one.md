# An empty disk and a lagging one outvoted the sound one

Found by a model that tested the ledgers. After the store lost its last second, two ledgers went on without the one that had a finished job and a revocation.

**Cause.** The mark stood in for a silent voter once any majority had answered, and an emptied replica counted in that.

**Fix.** `markSuffices` needs a majority that has kept its data, or an answer from every voter. The operator gives a silent one up by moving its number, or by starting it empty, after which it answers. The rule admits only cases that the old one did, so `model/recovery.pml` is unchanged.

**Test.** `TestAnEmptyDiskAndALaggingOneWaitForTheSoundOneThoughTheMarkWentBack`.

**Cost.** Of three replicas, one sound and one empty wait for the third. With two dead, both must be replaced before the group serves.

`TestAMoveWhoseHostDiedBeforeItToldAnybodyCanBeMadeAgain` relied on the old rule. It now moves the third number too, and kills that host before it demands a quorum.
