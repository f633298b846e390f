# A job was admitted while a ledger too small for it was down

- **Found by:** a model that tested memory.
- **Showed:** After a change of the directory's leader, a job that had been refused got in, and the small ledger passed its limit when it came back.
- **Cause:** A new leader took a ledger that it had not heard from to be its own size.
- **Fix:** The directory records each ledger's memory. No command depends on the record, so replicas cannot differ by it.
- **Test:** `TestANewLeaderKnowsTheMemoryOfALedgerThatIsDown`.
- **Cost:** One entry whenever a ledger's memory changes.
