# K18: small lots break the bound on placement

**Found** in the project's own records. **Open.**

**Why no fix is possible.** The bound needs groups / (2 × limit) entrants even if a lot names only one. A job on just enough owners leaves room for 3 × limit reads, and less for each retry.
With 10,000 groups at a limit of 25 that is 75 owners at most, where the bound needs 200. One of them must get the last card, or the promise to finish is broken.
Refusing more than three passes would likewise stop jobs on honest fleets that come and go. The audit reports both.

**What was tried.** Keeping owners' room even, so that the last lots have more entrants. These are three seeds of the policy's model, with 803 owners for 10,000 groups at a cap of 50:

| rule | worst lot, in times the bound | lots over the bound | time |
|---|---|---|---|
| as it is | 17 to 23 | 753 to 967 | 27 to 32 s |
| lots leave out owners with under half the usual room, if enough others remain | 15 to 20 | 790 to 954 | 27 to 38 s |
| fresh cards do too | 20 to 23 | 1,081 to 1,124 | 34 to 46 s |

With 400 owners for 20,000 groups at a cap of 220, the last rule took the worst lot from about 1.5 times the bound to 1.1, for a fifth more time. Both were undone.

**Test.** `TestKnownTheLastLotsOfATightFleetAreTooSmallForTheBound`, expected to fail.

**Also.** The bound is for one draw, and a lot whose winners are silent is drawn again. In `TestKnownEachDrawOfALotIsAFurtherChance`, 28 of 200 owners were named for one combine, where one draw names 5.
