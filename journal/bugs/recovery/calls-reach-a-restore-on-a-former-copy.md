# Calls reached ledgers that were restored on a former copy of the store

- **Found by** a model that tested restores.
- **Showed:** For a second or two after such ledgers opened, they answered calls.
- **Cause:** A placer links to closed ledgers so that callers learn why they wait, and compared its store with theirs only once a second.
- **Fix:** Until they have shown their life, the placer asks before each call, and marks the call if they still have not. A restored directory turns marked calls back in its first 15 s.
- **Test:** `TestNoCallReachesLedgersThatWereRestoredOnAnotherCopyOfTheStore`.
- **Cost:** A restored cluster's first call can come half a second later. The 15 s are a limit so that a lost signpost cannot stop all calls.
