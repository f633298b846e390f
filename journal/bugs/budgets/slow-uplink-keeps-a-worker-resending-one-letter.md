# A slow uplink keeps a worker resending one letter

- **Found by:** a model that tested slow lines, slow stores and large transfers.
- **Showed:** 2 of 600 groups were accepted in four minutes.
- **Cause:** Only large results were paced, so 64 small ones could make a letter of 1 MiB.
- **Fix:** Every letter is sized by the line, and small results count toward the backlog. The rest is [as for large ones](../ledgers/large-result-never-leaves-once-the-uplink-slows.md).
- **Test:** `TestSmallResultsLeaveInLettersThatFitTheLine`.
