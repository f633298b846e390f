# A revoked customer's rerun went on

- **Found by:** two models that tested revocations, each by itself.
- **Showed:** A rerun that waited for the register while its customer was revoked opened afterwards, and dealt every key.
- **Cause:** The operator's call cancelled the jobs that it could see. It missed those that were not open yet, and all if its caller gave up.
- **Fix:** The feed tells each shard which of its jobs are revoked customers'. Its leader cancels them in the entry that brings the revocation or opens the job, and so does each new leader.
- **Test:** `TestARevokedCustomersJobsEndThoughOneWaitsForTheRegisterAndTheCallerLeaves`.
