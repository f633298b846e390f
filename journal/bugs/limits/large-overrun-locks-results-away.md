# A large overrun locked results away

- **Found by:** a model that tested the stated limits.
- **How it showed:** After 2,000 owners of a job of 2.6 million groups were merged in hundreds, `status`, `results` and the operator's `jobs` never ended.
- **Cause:** A status lists every group of every overrun and every dependent task, at 8 bytes of JSON each. The placer and the client cut a reply off at 64 MiB. It then did not open, and each try counted as headway.
- **Fix:** Lists of groups and tasks travel beside the JSON as differences, at a byte or two each, between ledgers too. Any JSON reply of over 4 MiB is kept by the directory's leader, and the caller fetches it in pages of 2 MiB. A reply or a ledger's message that is too large all the same is the final error `too_large`, with its size and the limit. A try is headway only if it gets further than all before it.
- **Rejected, and what bounds every call:** [replies](../../replies.md).
- **Cost:** A round trip for each page. The kept replies may take a further tenth of the leader's memory, from 128 to 512 MiB, or one that is larger. Calls have a new optional field, and an earlier program gets whole replies, or the error.
- **Tests:** `TestNoReplyGrowsWithAJobsFindings`, `TestALongReplyGoesOnFromWhereItWasAndIsNotAskedForWithoutEnd`, `TestAReplyThatIsTooLargeIsAFinalErrorThatSaysSo`, `TestARepeatThatGetsNoFurtherIsNoHeadway`, `TestCluster/ALongReplyComesWhole`.
