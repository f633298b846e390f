# An older change that was never acknowledged beat a later one that was

**Found by** a model that tested restores. After two restores a suspended owner was active, and a replaced token worked.

**Cause.** Rulings were ordered by the directory's version, and two branches of history count from the same number.

**Fix.** Each incarnation claims a life in the store, and its versions begin at that life times 2^32 (`directory/life.go`). A suspension or quota that changes nothing is renewed too, once in each life.

**Test.** `TestTheLastAcknowledgedRulingWinsWhateverIsRestored`, which is seeded.

**Cost.** The register has format 4. Each save writes one cell more.
