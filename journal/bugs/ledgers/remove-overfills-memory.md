# `cluster remove` overfilled the other ledgers

- **Found by:** a model that tested memory.
- **Showed:** Ledgers of 384 MiB used 548 after three removals, each of which exited with 0.
- **Cause:** Room was checked only at a submit, and only against the layout's goal.
- **Fix:** The directory's leader refuses a layout under which a ledger that gains jobs would pass its room. A new ledger's size is not known by then, so no shard moves to a ledger until it has said how much memory it has and that is enough; the status gives the numbers. A ledger counts for a shard until it has given it up.
- **Test:** `TestNoChangeOfLayoutGivesALedgerMoreJobsThanItsMemoryHolds`.
- **Cost:** A shard's move needs the directory, and waits while its new ledger is too small, even if the old one is dead.
