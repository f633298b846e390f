# A ledger that missed the upgrade withdrew a newer placer's token

**Found by** a model that tried to break [the fix for late restarts](../ledgers/late-restart-withdraws-a-newer-placer-token.md). A ledger was down over the upgrade from `7781b03`, and a token was added at the others.
It came back with an unedited config, and withdrew that token for good. No release had it.

**Cause.** A folder of `7781b03` has no note of its config, so that counts as an edit. Nor has it a note of the tokens in force, so the edit spared none.

**Fix.** Such a config is dated by the store's first ruling, which the upgrade made. If it brings no new token, it takes out only tokens of that ruling.

**Test.** `TestALedgerThatMissedTheUpgradeTakesOutNoLaterToken`.

**Cost.** One more read at that ledger's first start, at which it cannot take out a later token. If the store has lost its first ruling, or [another incarnation made it](second-upgrade-lets-shut-out-placer-back.md), the config counts in full, as before.
