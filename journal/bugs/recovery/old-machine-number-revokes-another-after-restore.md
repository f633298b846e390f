# A machine's old number revoked another after a restore

- **Found by** a model that tested restores.
- **Showed:** The other owner's worker exited with 3, and the one that was meant got keys.
- **Cause:** Machines were numbered by the table's length.
- **Fix:** The store records blocks of machines' numbers before they are handed out, and a restore goes on after them.
- **Test:** `TestNewNumbersPassThoseThatALostHistoryMayHaveGiven`.
- **Cost:** One write to the store for each thousand machines, or each eighth of the fleet.
