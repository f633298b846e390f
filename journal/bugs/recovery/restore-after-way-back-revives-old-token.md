# After the way back, a direct restore by this release undid what was decided since

**Found by** a model that tried to break the fixes for restores. A replaced token worked again, and a suspension and a quota were undone.

**Cause.** Only an upgrade in place renewed the returned branch's rulings.

**Fix.** An earlier release's incarnation that no life has ended ran last. Its pieces are read first, must be whole, and count as the restored life's.

**Tests.** `TestWithTheReleaseBefore/WhatWasDecidedAfterTheWayBackStands`, `TestTheWayBackToTheLastReleaseWorks`.
