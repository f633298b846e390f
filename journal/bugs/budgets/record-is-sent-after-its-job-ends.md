# A record was sent whole after its job had ended

- **Found by:** a model that tested slow lines in the simulator.
- **Cause:** Only the machine learns that the task is gone, and it had no way to tell its placer.
- **Fix:** It answers each piece of such a record with `Unwanted`. That has the connection's count of bytes, so it cannot end the transfer of a later deal of the same group.
- **Test:** `TestARecordStopsOnItsWayWhenItsJobEnds`.
