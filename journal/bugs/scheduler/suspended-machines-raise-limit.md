# Suspending machines raised the limit, where suspending their owners did not

- **Found by:** a model that tested holds and the margin.
- **Showed:** Ten of 21 machines were suspended for 190 s with work in hand. After 145 s the limit rose from 50 to 55, under a cap of 100.
- **Cause:** A shard heard only that a machine was barred, so it took a suspended one for revoked, and retried its tasks.
- **Fix:** The directory says which it is. A suspended machine's tasks are waited for as a suspended owner's are, and the hour does not run for them. The shard's log is as it was.
- **Test:** `TestNoSuspensionOfMachinesRaisesALimitAndRevokedOnesAreNotWaitedFor`.
