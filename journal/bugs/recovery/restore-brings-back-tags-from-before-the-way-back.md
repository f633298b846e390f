# A restore brought back tags from before the way back

- **Found by** a model that tested the operator's tools.
- **Showed:** An owner got `nda` again with no word, and read a job that required it.
- **Cause:** `73d01d6` has no tags, so none of its facts outranked the abandoned upgrade's.
- **Fix:** Reading the register, a restore takes each tag that was set before the last life which `73d01d6` began.
- **Test:** `TestTheWayBackToAReleaseWithoutTagsTakesThemAll`.
- **Not the fix:** `renewRulings`, which does not run in a life that began with a restore.
