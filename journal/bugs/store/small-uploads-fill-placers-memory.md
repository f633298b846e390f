# Small uploads filled a placer's memory

- **Found by:** a model that tested what one customer can do to others.
- **Showed:** 24 uploads of 45 bytes made a placer hold 2 GiB.
- **Cause:** An upload opened its job as for delivery, at 85 MiB for the largest, and nothing bounded the open jobs.
- **Fix:** An upload keeps only 12 bytes for each pack, in a cache of 32 MiB, and large manifests are decoded for it one at a time. Jobs that are open for delivery may take a quarter as much as the cache, or 128 MiB, and those used longest ago give way.
- **Test:** `TestAnUploadDoesNotOpenItsJobForDelivery`, `TestOutlinesAndOpenInputsAreBounded`.
