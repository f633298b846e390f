# A config from before a restore ended a whole salvage's jobs

- **Found by** a model that tested this release.
- **Showed:** `restore` cancelled the running job, though every disk was sound.
- **Cause:** It read the tails and marks under the config's incarnation.
- **Fix:** A salvage names its own incarnation, sealed.
- **Test:** `TestASalvageGoesOnUnderAConfigFromBeforeARestore`.
