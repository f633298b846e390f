# An archive of 84cb0bb was passed over for a merge that the register lacked

**Found** in the project's own records, and shown by a model that tested restores: a finished job came back cancelled, with 0 of 100 labels.

**Cause.** That release's archive has a count of merges, and was given the first so many of the directory's. After a restore those may be fewer, or others.

**Fix.** The archive's transcript has its merges whole, so it takes them from there, and then those of the directory that are news to it. Where the lists agree that gives the same transcript as before, so old checkpoints hold.
We had believed that such an archive had only the count.

**Test.** `TestAnArchiveOfTheReleaseKeepsItsOwnMergesWhateverTheDirectoryHas`.
