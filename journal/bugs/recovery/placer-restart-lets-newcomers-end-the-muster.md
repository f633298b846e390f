# A placer's restart let newcomers end a muster

- **Found by** a model that tested restores.
- **Showed:** With one of eight earlier owners back, a rerun was dealt, and an owner read 83 groups under a cap of 60.
- **Cause:** A muster that began again forgot who was new until the next poll, and counted meanwhile.
- **Fix:** It counts nobody until the directory has answered under the same call.
- **Test:** `TestAMusterThatBeginsAgainCountsNobodyUntilItKnowsWhoIsNew`.
- **Cost:** Such a muster can take up to a second longer.
