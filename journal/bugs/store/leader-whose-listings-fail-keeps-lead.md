# A leader whose listings failed kept the lead

- **Found by:** a model that tested the ledgers, with a proxy that refused or stalled one ledger's listings, or its writes on `If-None-Match`.
- **Showed:** Every submit exited with 5. For listings the status said "whole".
- **Cause:** Nothing watched listings, and the trial after a failed write was always a plain one, which passed.
- **Fix:** A listing or a creation that fails is tried again as such, and put to the peers. The status also names listings that fail for every ledger.
- **Tests:** `TestALeaderGivesWayWhileOneKindOfItsRequestsFails` and `TestTheStatusNamesAStoreThatRefusesEverybodysListings`.
- **Cost:** While listings fail, each ledger tries an empty one every 5 s, so the status can name them for that long after an outage.
