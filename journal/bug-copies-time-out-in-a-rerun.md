# A slow module times out on a group of copies

**Found by** a model that tried to break [the grouping of copies](bug-same-text-sent-many-times-in-one-upload.md), which caused it. A rerun whose module took a tenth of the limit for a document was held on a group of 64. **Open.**

**Cause.** A module has one time limit for a group, as for a family of that size.

**Not fixed.** Groups of five would again give such a text to most owners, which is worse than a hold that names its cause. Running one copy for all would change what a module's summary counts, and
earlier workers would disagree with later ones. A limit that grows with the group changes what the terms mean to ledgers, which time attempts by it. `finish`, or `rerun --failed` with more `--function-time`, labels the group.

**Test.** `TestAGroupOfCopiesTakesAModuleNoLongerThanAnyOther`, expected to fail.
