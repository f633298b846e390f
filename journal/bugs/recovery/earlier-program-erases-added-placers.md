# An earlier release's `cluster add` erased the added placers

- **Found by:** a model that tested upgrades.
- **Showed:** `cluster add` by the program of `59ac79b` exited with 0, and the layout had lost its added placers.
- **Cause:** That program writes back only the fields that it knows.
- **Fix:** A change of the ledgers keeps the placers as they were.
- **Test:** `TestAChangeOfLedgersByAProgramThatKnowsNoAddedPlacersKeepsThem`.
