# K14: a pack landed after `delete` had succeeded, and stayed for a day

**Found** in the project's own records, and shown by a model that tested the blob store through a proxy that carried out a write after answering 504.

**Cause.** No wait rules out a late write, and nothing looked again until the ticket had expired.

**Fix.** The directory's leader sweeps `jobs/` and `archives/` for anything of a deleted job, 5 s after it takes the lead and then every 20 s, for good (`control/leftovers.go`). It keeps no state, so a change of leader loses nothing.

**Test.** `TestBlobsThatLandAfterADeletionAreRemovedByAnyLeader`.

**Cost.** Once any job has been deleted, both folders are listed whole. The pause is 30 times as long as that takes, up to an hour, so a late blob lasts longer in a large store.
