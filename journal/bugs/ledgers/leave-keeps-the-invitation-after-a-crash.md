# `leave` kept the invitation after a crash

**Found by** a model that tested workers. A hidden file still had it.

**Cause.** A write is staged under a random name, and nothing removed one that a crash had left.

**Fix.** They are removed whenever the folder is locked.

**Test.** `TestNoCopyOfTheRecordOutlastsACrash`.
