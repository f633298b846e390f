# Going to five replicas took every ledger past its memory

- **Found by** a model that tested this release.
- **Showed:** Ledgers of 256 MiB used about 290, and the status said so only once the old ones were shut out.
- **Cause:** A resumed salvage took any layout.
- **Fix:** `restore` weighs the live jobs against the least memory on record, or against `--ledger-memory`, and refuses with the numbers.
- **Test:** `TestMoreReplicasMustFitTheNewLedgersMemory`.
