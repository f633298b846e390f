# Placers behind NAT piled the leads on one ledger

- **Found by:** a model that tried to break [an earlier fix](../scheduler/leader-without-placers-stalls-jobs.md), which had brought it in.
- **Showed:** A ledger that saw two placers' own addresses took every lead from those that saw them through one NAT, and the status was never whole.
- **Cause:** Ledgers compared counts of addresses.
- **Fix:** Each placer draws a name as it starts, and ledgers go by those. The status now also sees ledgers that have as many placers as each other, but different ones.
- **Test:** `TestPlacersAreComparedByTheirOwnNamesAndNotByAddressOrNumber`.
