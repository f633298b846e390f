# A new leader took suspended machines for revoked

- **Found by:** a model that tried to break the fixes for suspensions.
- **Showed:** The ledgers restarted while ten machines were suspended. After 145 s the job stopped waiting for their tasks, and its limit rose from 50 to 58.
- **Cause:** The log says only that a machine is barred. That the bar is a suspension came as news, which a new leader was not told again.
- **Fix:** The whole update that a new leader asks for lists the suspended machines.
- **Tests:** `TestAWholeUpdateNamesTheMachinesThatWereSuspendedBeforeIt`, and `TestNoSuspensionOfMachinesRaisesALimitAndRevokedOnesAreNotWaitedFor`, which now has an election.
