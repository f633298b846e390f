# K15: a job's secret stays in a ledger's freed memory (open)

- **Found by:** the project's own records. A model then wrote a trigger.
- **Showed:** 70 s after a job was archived, its secret was in the memory of one ledger of three. The promise is a minute.
- **Cause:** by reading, a ledger drops its references, and Go zeroes memory only when it uses it again.
- **Test:** the script `k15-secret-stays-in-freed-memory`, which is expected to fail.
- **Why it is open:** the secret is copied by value, into the buffers of calls, and into ciphers whose state cannot be cleared from outside. One small job leaves a dozen or more copies on the directory's leader, and as many on its shard's.
- **What did not work:** `GODEBUG=clobberfree=1`, which overwrites all that the collector frees, with `debug.FreeOSMemory` every 10 s. That cleared the heap, but a minute after the end three copies were still on the submit's stack in three of eight runs.
  Only `runtime/secret` clears stacks, and in Go 1.26 that needs a `GOEXPERIMENT` which a module cannot set.

[freed-memory.md](../../freed-memory.md) has what was done later.
