# The slowest of slow ledgers kept the lead

**Found by** a model that read the ledgers' code, and left a test that was expected to fail. A ledger whose requests took eight times its peers' did not give way, if theirs took 250 ms.

**Cause.** A slow peer never counted, since four looks at a store that stalls unevenly can favour anybody.

**Fix.** It counts after eight looks in a row. Trials are cut off at 3 s, so peers that take a second are still no better.

**Test.** `TestTheSlowestOfSlowLinesAils`. `TestAStoreThatStallsUnevenlyForAllMakesNobodyAil` is unchanged.
