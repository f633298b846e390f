# A restart loaded jobs that had been archived

- **Found by:** a model that tested memory.
- **Showed:** A ledger of 320 MiB took 494 to start, with 60 groups in live jobs.
- **Cause:** A job's room went to others when it was archived, but it stayed in its shard's snapshot for a minute or much longer.
- **Fix:** Each replica takes a snapshot once it has dropped more than its part of a twentieth of the ledger's memory.
- **Test:** `TestAShardIsSnapshottedWhenItHasDroppedMuch`.
- **Cost:** More snapshots while large jobs end.
- **What did not work:** Keeping the room back until every replica had taken its snapshot was not built: one slow disk would refuse submits, and a new job takes far longer to fill its room than the snapshot takes.
- **Script:** Its small jobs each had a document with the same 300 letters, which `submit` now takes for one that was sent. The port in `scripts/bugs/servers` gives each its own, and shows the bug on `014f506e`.
