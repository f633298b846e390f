# `capline up` never started once a placer was suspended

- **Found by** a model that tested the operator's tools.
- **Showed:** It exited with 1 within 2 s, so nobody could unsuspend the placer.
- **Cause:** Any server that ended failed the start.
- **Fix:** A cluster that has run before starts with any one placer, and `up` names the others.
- **Test:** `TestUpCarriesOnWithoutAPlacerThatIsSuspended`.
