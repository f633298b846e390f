# A ledger that missed a shut-out admits the placer while it lacks the store

**Found by** a model that tried to break the fixes for placers' tokens. A ledger was down while a token was taken out at the others. It started with its config unedited and its store not yet mounted, and gave that placer a certificate for 24 hours. `7781b03` does so with or without its store.

**Cause.** While the store fails, a ledger goes by the tokens that it last knew.

**Fix, in part.** While it reads the store, the ledger asks the others for the last ruling that they read there. If the store fails, it refuses the tokens that a later ruling has withdrawn. It takes on no token that way, and a withdrawn one never works again, so no rightful placer is refused.

**Open.** A ledger that reaches neither the store nor, within a second, a ledger that has read the edit still goes by what it knew. It is then just as in a start during an outage of the store, when refusing would keep every placer out, and with them the status and all calls.
The manual's steps, which edit every ledger's config, avoid it.

**Test.** `TestALedgerWithoutItsStoreLearnsOfAShutOutFromTheOthers`, and for the rest `TestKnownALedgerThatMissedAShutOutAdmitsThePlacerWhileItLacksTheStore`, expected to fail.

**Cost.** One call to each other ledger for a certificate. While the store fails and a ledger is silent, a certificate takes a second.
