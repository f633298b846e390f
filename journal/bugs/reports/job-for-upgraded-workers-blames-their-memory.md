# A job that needs upgraded workers blamed their memory

- **Found by:** a model that tested the fix of `full-result-loses-every-row`.
- **Showed:** On a fleet of `525c1981`, a job in format 6 was held because machines "keep failing, take no work, or lack the memory or disk". Nothing named the upgrade.
- **Cause:** The reason had no word for a lacking ability.
- **Fix:** For a function that needs any ability, it first names a worker of an earlier release, and the upgrade. That covers converted models too.
- **Not changed:** `submit` still counts those owners in its plan, since the directory does not hear of machines' abilities. The job reads nothing while it waits.
- **Test:** `TestAJobThatEarlierWorkersCannotRunNamesTheUpgrade`.
