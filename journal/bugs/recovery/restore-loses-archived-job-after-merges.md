# A restore lost an archived job because two lists of merges differed in length

**Found by** a model that tested restores. 0 of 100 labels were left.

**Cause.** A restore took an archive only if it counted no more merges than the directory. The two counts were of different lists.

**Fix.** Every release's archive now loads from its own merges, so no count is asked.

**Tests.** `TestAnArchiveOutlastsARestoreThatCountsFewerMerges`.
