# A placer could make a witness's stamp void

- **Found by** a model that read the muster's code.
- **Showed:** Once a rolled-back shard dealt new uploads, a placer could show it a machine's later request first. The stamp was then below the shard's number, and its owner counted towards freeing the earlier uploads.
- **Cause:** The muster takes no turn before the stamps are judged, but the roll that follows it did.
- **Fix:** While the roll is open, a witness's machine spends no number until it has answered that leader's call. A replica that takes over without a muster hears from the others that there may be a roll, and waits for the directory's word.
- **Test:** `TestAPlacerCannotVoidTheStampOfARespondentWhoIsStillCalled`.
- **Cost:** While a roll is open, a machine's first request after it connects, or after an election, may be sent twice.
- **Left:** Once enough owners have answered and none had proof, nobody is called, and a later machine's stamp can still be made void. That is part of [`rollback-that-no-witness-saw`](../recovery/rollback-that-no-witness-saw.md). The placer could as well drop that machine's letters.
