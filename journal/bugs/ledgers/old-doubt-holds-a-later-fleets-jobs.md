# An old doubt held a later fleet's jobs

- **Found by** a model that tested restores.
- **Showed:** After a slow restart every job waited, with the whole fleet back, for owners who had been revoked long before.
- **Cause:** A second doubt kept the first one's witnesses, and applied them to all uploads so far.
- **Fix:** Each start has its own witnesses, and holds only the uploads from before it.
- **Test:** `TestAnOldDoubtHoldsOnlyTheUploadsFromBeforeIt`.
- **Cost:** With more than nine open at once, the uploads of the oldest wait for `cluster vouch`.
