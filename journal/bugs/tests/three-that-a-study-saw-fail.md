# Three tests that a study saw fail now and then

**Found by** a model that ran the tests of `525c1981` 246,000 times.

| test | failed | whose fault | cause | now |
|---|---|---|---|---|
| `TestEachAskEndsOnceWhetherItIsAnsweredOrItsLinkCloses` | 3 of 168 | the test's | Both the caller and the link's reader close a link, and whichever is first ends its loans. The test counted while the reader was still at it | It waits until the reader is idle, and demands the same counts. 200 of 200 passed |
| `TestAKeyThatNoJobOwnsGoesThoughNoLeaderLasts` | 1 of 41 | the test's | After a refused write a ledger tries the store with a blob beside the keys, which holds only its name. The test's store refused its deletion too, and the test took it for a job's key | Such blobs are left out of the count, and do not start the test's clock. 169 of 169 passed |
| `TestASubmitWhoseListIsLostWithItsCopiesSaysSoAndCanBeRepeated` | 2 of 51 | not known | It did not fail in 260 runs of today's code, whose lists are stored differently | Unchanged |

The first two causes are from the study's output and the code. Neither failure was seen again.
