# A backup held deposits

**Found by** a model that tested restores. A customer replaced a leaked deposit key, and the cluster removed what that had sealed. A restore from an earlier backup wrote it back, for good.

**Cause.** A backup takes the ledgers' copies of the last ten minutes' blobs under `archives/`, and deposits lie there. The guarantees say that no backup has one.

**Fix.** Ledgers leave deposits out of what they give a backup. No release has made deposits, so no earlier backup has any.

**Cost.** If the store loses a deposit of the last ten minutes, and every ledger's disk is lost too, the profile that made it must deposit it again.

**Test.** `TestABackupTakesCopiesOfListsAndArchivesButOfNoDeposit`.
