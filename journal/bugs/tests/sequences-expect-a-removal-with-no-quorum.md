# The operator's sequences expected a removal to work with no quorum

- **Found by** `TestTheOperatorsSequences`, once in 5,000 seeds. Seed 477 passed in four more runs, since a seed does not fix every delay.
- **Showed:** The test panicked on a refused `remove`.
- **Cause:** The test's. That seed kills and removes one added ledger, and at once adds another, which dies too. For 25 ms a group has both as voters, beside two others, and the second died about 100 ms later in the runs that passed. With two of four voters dead no entry commits, so no member can leave, and the refusal is right.
- **Fix:** Before it removes a ledger, the test counts each group's living voters by its own list of what it has killed. If half are dead it demands the refusal, follows its advice, and removes the ledger then. Otherwise any error fails it, as before.
- **Test:** `TestALedgerThatDiesAsItTakesADeadOnesPlaceIsRemovedOnceItHasBeenStarted` kills the second ledger in that moment.
- **Cost:** None. The product is unchanged.
