# A restore lost an invitation, an added placer and the counts of work

**Found** in the project's own records, and shown by a model that tested restores.

**Cause.** `invite` did not wait for the register, which had neither placers nor counts.

**Fix.** `invite` waits a second for the register, and otherwise stores the accounts in an annex. If the store takes neither it exits with 5, and still prints the tokens. The register has the added placers, for which the commands wait, and every owner's count.

**Tests.** `TestAnInvitationIsConfirmedOnlyOnceARestoreWouldKeepIt`, `TestOwnersCountsOfResultsOutlastRestoresAndAreNotDoubled`, and the placers in `TestTheLastAcknowledgedRulingWinsWhateverIsRestored`.

**Cost.** An invitation waits for the store. The piece that has a job's archive has about 4 bytes more for each owner.
