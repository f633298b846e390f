# One reply had every merge's tags for every ended job

- **Found by:** a model that tested operators' commands.
- **How it showed:** 800 jobs had required a tag, which was then retired, and 2,200 pairs were merged. No customer could read any result, even of a job that required none.
- **Cause:** A ledger needs the merges before it opens an archive. They came in one reply, with an entry for each merge and each job that it had cleared: about 300 MB, over the limit of a message. Each retry started over.
- **Fix:** The merges come without tags, in pages of 1 MiB that the ledger keeps. Only for a job that requires tags, and only for merges that it lacks, the ledger asks one bit a merge: whether its owner counts as having them. That is paged by the directory's effort. A shard's feed had the same fault, for all jobs of all shards, and now has only its own.
- **Tests:** `TestAJobIsToldInPagesOfOnlyItsOwnTags`, `TestAShardIsToldOfOnlyItsOwnJobsThatAMergeClears`, and the cluster's tests in `retired_tags_test.go`, which did not change.
- **Cost:** A call to the directory for each load of a job that requires tags and lacks a merge. An archive of `59ac79b` or earlier that lacks one is read twice, since only the first reading shows what it is. Two calls between ledgers have new paths.
- **Not taken:** Pages of the old reply. Every ledger would still have fetched and kept merges times jobs.
