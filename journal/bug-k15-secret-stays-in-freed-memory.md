# K15: a job's secret stays in a ledger's freed memory (open)

- **Found by:** the project's own records. A model then wrote a trigger.
- **Showed:** 70 s after a job was archived, its secret was in the memory of one ledger of three. The promise is a minute.
- **Cause:** by reading, a ledger drops its references, and Go zeroes memory only when it uses it again.
- **Test:** the script `k15-secret-stays-in-freed-memory`, which is expected to fail.
- **Why it is open:** the secret is copied by value, into the buffers of calls, and into ciphers whose state cannot be cleared from outside. Clearing a few of those would keep no promise. No fix was tried.
