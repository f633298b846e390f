# After the way back to 59ac79b, any restore undid acknowledged decisions

**Found by** a model that tested restores. Five answers of five changed, with no fault at all.

**Cause.** Rulings were ordered by the directory's version, and two branches of history count from the same number.

**Fix.** Each incarnation claims a life in the store, and its versions begin at that life times 2^32 (`directory/life.go`). An upgraded cluster claims one too, and renews all that it has in force, so that the abandoned upgrade's pieces lose to it.

**Test.** `TestTheLastAcknowledgedRulingWinsWhateverIsRestored`, which is seeded.

The first fix missed a restore by this release straight from what 59ac79b had left, with no upgrade between. An incarnation that no life has ended must have run last, so its facts now count as the restored life's.
`TestWithTheReleaseBefore/WhatWasDecidedAfterTheWayBackStands` shows it.
