# A ledger with a hung disk kept its leads

- **Found by:** a model that froze a ledger's file system.
- **Showed:** With the disk hung near a snapshot, no call succeeded, and the status said "whole".
- **Cause:** No write counted as late while a snapshot had the turn, and one on a hung disk has it for ever. An idle log also says nothing of its disk.
- **Fix:** A write that has taken 4 s makes the ledger unfit, whatever else it does, so it gives way even to a slow one, and the status and `/readyz` name it. Every 2 s it syncs one byte to see that the disk answers.
- **Test:** `TestALedgerWhoseDiskHangsInASnapshotGivesWayAndIsNamed`.
- **Cost:** One fsync every 2 s on each ledger.
