# A command of `73d01d6` erased the zones

- **Found by** a model that tested the operator's tools.
- **Showed:** After its `cluster remove`, 5 of 13 groups had a majority in one zone.
- **Cause:** It wrote back a layout without the fields that it did not know.
- **Fix:** The ledger refuses a layout that takes a ledger's zone away.
- **Test:** `TestNoLayoutTakesAZoneAway`.
