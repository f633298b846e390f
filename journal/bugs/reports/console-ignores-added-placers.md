# The console ignored added placers

- **Found by:** a model that tested the operator's tools.
- **How it showed:** Once the first placer was retired, each login gave 503.
- **Cause:** The console did not read the profile's list.
- **Fix:** It follows the placers as other commands do.
- **Test:** `TestTheConsoleReachesAClusterWhoseFirstPlacersHaveGone`.
