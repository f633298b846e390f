# An audit that a restore interrupted said FAILED of an honest job

**Found by** a model that recorded clients' requests under restores, once. Another then restored real ledgers between an audit's calls: "the job is shown as cancelled, and its record says finished".

**Cause.** Calls are repeated until they are answered, so the transcript came from one history, and the status from the other.

**Fix.** `audit.Job` notes the incarnation first. If it fails, and that has changed, it audits once more, and that verdict stands. A cluster gains nothing by feigning a restore, since it could have shown the second history at once.

**Test.** `TestAnAuditThatARestoreInterruptsJudgesOneHistory`.

**Cost.** One more call for each audit.
