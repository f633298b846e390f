# A few audits took a ledger past its memory

- **Found by:** a model that tested what one customer can do to others.
- **Showed:** 16 `transcript` calls on a job with a manifest of 32 MiB took a ledger of 1 GiB to 2.7.
- **Cause:** Bounds counted calls, and assumed small manifests and pages of 2 MiB.
- **Fix:** Whatever reads a large manifest for a call first takes six times its size from a twentieth of the ledger's memory, or all of that. A `transcript` keeps it until its reply is sealed, which is then counted in bytes.
- **Test:** `TestTheLargestManifestsAreLoadedOneAtATimeOnASmallLedger`.
- **Cost:** One more request to the store for each submit and audit.
