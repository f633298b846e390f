# A call took effect after its token had ended

- **Found by:** a model that tested tokens against a slow store.
- **Showed:** A `delete`, `submit` or `invite` that waited for the store went on after a reissue or a revocation of its token had been acknowledged.
- **Cause:** A token was checked only when its call arrived.
- **Fix:** Every directory command that a call makes carries the token's hash, and is refused if that has ended when it applies. Shards know no tokens, so a shard's leader turns back the steps of any call that was checked before the last ending that it has heard of, and the directory's leader checks it again. A reissue now waits for the shards that hold the account's jobs. A page is checked once more before it leaves.
  The key to a customer's lists was chosen by a write to the store, which landed late and stayed for good. A command now chooses it, and the store keeps a copy.
  A part of a list that is on its way to the store still lands, but counts only by a later command, which is refused. [One kind of part needs none](../budgets/list-part-lands-after-its-token-ended.md).
- **Test:** `TestNoCallTakesEffectAfterItsTokenHasEndedWhereverItWasStopped`, `TestNoCallOnItsWayToAShardTakesEffectAfterItsTokenHasEnded`, `TestNoCallTakesEffectFromBehindAnEndingThatHasYetToCommit`, `TestACommandIsRefusedIfItsTokenHasEndedWhenItApplies`.
  The simulator cannot stop a call between its check and its place in the directory's line, so only the last of these covers that step.
- **Cost:** The directory's format is 5. Reissuing the token of an account with running jobs takes up to a second longer, and exits with 5, giving the new token, while one of their shards is down.
