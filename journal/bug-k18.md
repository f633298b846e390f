# K18: small lots break the bound on placement

**Found** in the project's own records. **Open.**

A lot can be only among owners who have room. Near the end of a job with no budget to spare those are few, and one of them must get the card, so no draw keeps each one's chance under the bound.
Lots already name fewer as owners fill. Refusing more than three passes would stop jobs on honest fleets that come and go, and so break the promise to finish. The audit reports both.

**Test.** `TestKnownTheLastLotsOfATightFleetAreTooSmallForTheBound`, expected to fail.
