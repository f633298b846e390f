# An overlay put Bates numbers under the heading of control numbers

**Found by** a model that tested input files. 

**Cause.** The first name of an ID column was kept, of the first job.

**Fix.** All names are kept. DAT and TSV are refused if they differ by more than spelling, unless `--id-heading` is given.

**Limit.** A job of `7781b03` kept only the first name of its own input.

**Test.** `TestAnOverlayHasOneKindOfIDUnlessItsHeadingIsNamed`.
