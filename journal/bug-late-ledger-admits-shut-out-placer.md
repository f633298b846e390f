# A ledger that missed a shut-out admits the placer while it lacks the store

**Found by** a model that tried to break the fixes for placers' tokens. A ledger was down while a token was taken out at the others. It started with its config unedited and its store not yet mounted, and gave that placer a certificate for 24 hours. `7781b03` does so with or without its store.

**Cause.** While the store fails, a ledger goes by the tokens that it last knew.

**Open.** Giving no certificate until the store answers would keep every placer from starting while it is down, and with them the status and all calls. Asking the other ledgers needs a new call between them, and an answer for when they are down too. Neither was built.
The manual's steps, which edit every ledger's config, avoid it.

**Test.** `TestKnownALedgerThatMissedAShutOutAdmitsThePlacerWhileItLacksTheStore`, expected to fail.
