# A key that is long missing spends spare reads

- **Found by:** a model that tested lost keys.
- **Showed:** After 140 s without its key a job dealt its tasks again, though their machines could take them up free.
- **Cause:** Machines drop such tasks, and their silence counted against them.
- **Fix:** The wait is the ledger's own, so no such attempt is lost until 25 s after the key is back. Its machine is called back meanwhile.
- **Test:** `TestAKeyThatIsLongMissingSpendsNoReads`, which was expected to fail.
