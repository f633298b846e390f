# A restore with the kept config let a shut-out placer back in

**Found by** a model that tested restores. The rightful placer was refused too.

**Cause.** Placers' tokens were only in configs, and a restore copied whichever it was given.

**Fix.** The store keeps the tokens in force, and those withdrawn (`setup/placer_tokens.go`). A config counts only if it has been edited since its ledger last started, so a copy changes nothing: in a restore, a joiner, or on an empty disk.
They are not in the register, because a placer needs its certificate before there is a quorum, and before a restored cluster opens.

**Test.** `TestAPlacersTokenThatWasWithdrawnStaysSoWhicheverConfigIsUsed`.

**Cost.** A withdrawn token cannot be put back. A ledger on a new disk gives no certificate until it has reached the store.
