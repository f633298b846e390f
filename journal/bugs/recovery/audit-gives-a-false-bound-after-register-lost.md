# The audit gave a false bound after `--register-lost`

- **Found by:** a model that tested restores.
- **How it showed:** A rerun was forgotten, and the audit verified 12 groups where an owner had read 21.
- **Cause:** The status did not ask whether the directory knows every run.
- **Fix:** It does, and sets `exposure_incomplete`.
- **Test:** `TestExposureIsIncompleteOnceTheRegisterOfRunsIsLost`.
- **Cost:** Every job from before such a restore is shown so.
