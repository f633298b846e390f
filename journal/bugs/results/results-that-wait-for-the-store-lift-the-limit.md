# Results that wait for the store count as lost

- **Found by:** a model that tested slow lines, slow stores and large transfers.
- **Showed:** While the store throttled for 150 s, a job made 193 reads for 120, and its limit rose from 13 to 19. Its status gave no reason.
- **Cause:** The depot took such reports out of their letters, so the policy saw only a machine that said that it had no work.
- **Fix:** The policy hears of each unfinished report, and of what a job's results wait for. The ledger's own wait stops the clock without limit, an upload stops it while it moves, and nothing is copied. A machine lists the results that wait for a later letter. The status names the store.
- **Test:** `TestResultsThatTheLedgerKeepsWaitingAreNeverLost`, `TestAnUploadThatMovesIsNotLost`, `TestAStoreThatTakesNoResultsCostsOnlyTime`.
- **Cost:** A job is dealt no more once its segments have been late for 25 s.
- **Tried:** Stopping at the first late segment. That also stops a job whose store is merely slow for a moment, and on a busy host the script's job was then never dealt far enough.
