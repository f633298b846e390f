# A placer's card showed no zone

- **Found by:** a model that tested the console.
- **How it showed:** Ledgers' cards had their zones, and placers' did not.
- **Cause:** Ledgers kept zones by a placer's drawn name, and cards go by address.
- **Fix:** They keep and report them by address too.
- **Test:** `TestAPlacersCardShowsItsZoneEvenOnceItIsDown`.
- **Cost:** An optional field in a ledger's health.
