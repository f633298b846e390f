# Large results never come from a slow store

- **Found by:** a model that tested slow lines, slow stores and large transfers.
- **Showed:** At 20 Mbit/s, `results` gave no row of 48 MB in 100 s.
- **Cause:** Each read had 5 s at the ledger, and all that shared the line ran out together.
- **Fix:** A read is judged by its headway, which the ledger and the placer pass on in interim answers. A client's reads share their patience, as they do the line. One call reads eight extents at once, where it read up to 64.
- **Test:** `TestLargeResultsComeFromAStoreThatIsSlow`.
- **Cost:** A placer that lies can hold a read for 30 minutes. Results in many small segments come more slowly.
- **Not done:** A call that one ledger passes on to the leader still has 6 s.
