# A second upgrade let a placer back in that had been shut out on 7781b03

**Found by** a model that tried to break [the fix for a ledger that missed the upgrade](late-upgraded-ledger-withdraws-a-newer-token.md). A token was added after the upgrade, and taken out of every config after the way back. After a second upgrade it worked again. No release had it.

**Cause.** A config with no note was dated by the store's first ruling, as if there were only one upgrade.

**Fix.** A ruling names the incarnation that stored it, and the first dates only that incarnation's configs. The way back is a restore, so its configs count in full.

**Test.** `TestASecondUpgradeKeepsOutATokenThatWasTakenOutOnTheWayBack`.

**Cost.** A ledger that misses a second upgrade withdraws the tokens that were added meanwhile. That falls under the known issue `late-edit-withdraws-a-placers-token`. So did [one with a damaged note](damaged-note-withdraws-a-token-after-restore.md), until that was mended.
