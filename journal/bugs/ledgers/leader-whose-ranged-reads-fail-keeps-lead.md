# A leader whose ranged reads failed kept the lead

- **Found by:** a model that tested the ledgers.
- **Showed:** If the store refused only the directory leader's reads of ranges, every submit failed.
- **Cause:** The read that failed was of a blob that did not exist yet. The trial asked for its size, found no blob, and passed without reading.
- **Fix:** The trial then reads one byte, which a sound line answers with "not found".
- **Test:** `TestALeaderGivesWayWhileOneKindOfItsRequestsFails/ranges-refused`. The fix was tried only in the simulator.
- **Cost:** One more request in such a trial.
