# A newer backup undid decisions made after the register was lost

**Found** in the project's own records, and shown by a model that tested restores.

**Cause.** Rulings were ordered by the directory's version, and two branches of history count from the same number.

**Fix.** Each incarnation claims a life in the store, and its versions begin at that life times 2^32 (`directory/life.go`). The claim lies outside `register/`. A life is at least the time in seconds, so the order also holds when the whole store was lost, if the clocks are about right.

**Test.** `TestTheLastAcknowledgedRulingWinsWhateverIsRestored`, which is seeded.
