# A smaller machine at a ledger's address is sent more than its memory holds (open)

- **Found by:** a model that fixed [the same fault in `cluster remove`](bug-remove-overfills-memory.md). Another wrote a trigger.
- **Showed:** an empty ledger with 128 MiB, in the place of one with 1 GiB, had 193 MiB when the script stopped it. The jobs take about 600.
- **Cause:** memory is checked when a shard moves to a ledger, and this one is a voter already.
- **Test:** the script `smaller-machine-at-the-same-address`, which is expected to fail.
- **Why it is open:** the ledger would have to refuse its own shards until their jobs fit, and leave each a voter short. No fix was tried.
