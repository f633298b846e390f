# A smaller machine at a ledger's address was sent more than its memory holds

- **Found by:** a model that fixed [the same fault in `cluster remove`](../ledgers/remove-overfills-memory.md). Another wrote a trigger.
- **Showed:** an empty ledger with 128 MiB, in the place of one with 1 GiB, had 193 MiB when the script stopped it. The jobs take about 600.
- **Cause:** memory was checked when a shard moves to a ledger, and this one is a voter already.
- **Fix:** before a ledger opens a shard that it has no copy of, it asks the directory's leader what its shards' jobs have reserved. If that is more than all its memory, it waits.
  The bar is above a move's 70%, so that a machine which is only a little smaller still takes over.
- **Test:** `TestASmallerMachineAtALedgersAddressCopiesNoShardUntilItsJobsFit`.
- **Cost:** its shards are a voter short meanwhile. A ledger that starts while the directory has no leader cannot know, and opens them after 2 s, since a recovery may need them.
