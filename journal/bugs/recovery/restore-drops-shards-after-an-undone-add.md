# A restore dropped the highest shards after an undone `cluster add`

- **Found by** a model that tested the operator's tools.
- **Showed:** 2 of 8 finished jobs could not be read, while the status said "whole".
- **Cause:** The new layout was sized by a count that left out abandoned shards, whose numbers stay used.
- **Fix:** `Layout.Refound` keeps every ready shard at its number, and abandons all others. A restore refuses a layout that lacks a group of its backup. It also gives another shard the archived jobs of one that an earlier restore dropped, which has no test.
- **Test:** `TestARestoreKeepsEveryReadyShardAndGivesNoOtherNumberAgain`.
