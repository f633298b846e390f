# After a restore, an invitation that was in use could be reissued

**Found by** a model that tested restores. Its machine, which was off at the time, was shut out.

**Cause.** `reissue` went by the count of machines, and a restore forgets those that joined after the backup until they enroll again.

**Fix.** The register keeps that an invitation has been used.

**Test.** `TestAnInvitationThatAMachineHasUsedIsNotReissuedAfterARestore`.

**Cost.** An owner's first enrollment leads to a save of the register. It does not wait for that, so one in the last moment before a loss can be forgotten.
