# A dry run omitted a rerun that was cancelled at once

- **Found by:** the recorder's checker.
- **How it showed:** A rerun that had no charges had no line.
- **Cause:** Only later runs added to a job's exposure.
- **Fix:** The dry run goes upload by upload, and gives each run the exposure of all.
- **Test:** The recorder's `check_dry_runs`, which no longer excuses it.
