# Revoked owners counted as an outage for ever

**Found by** a model that tested plans, from a lead in the code. Owners who had been gone for days still counted, so a job read the whole cap and was then held.

**Cause.** An outage was most *enrollments* being unreachable, revoked and merged ones too. During one nobody becomes absent, which was the only way for it to end.

**Fix.** It counts owners who are not barred, and an outage that has lasted five days is taken for a smaller fleet.

**Tests.** `TestRevokedOwnersMakeNoOutage` and `TestAnOutageEndsAfterAWeek`.
