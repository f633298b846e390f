# Calls are answered from the earlier state until a rollback is proved

- **Found by** reading the rules of the muster.
- **Shows:** After a rollback of ledgers and store, and before any machine is back, a finished job is shown as running. `TestACallDuringTheMusterAfterARollback` is expected to fail.
- **Cause:** Until a machine shows a stamp, the cluster has the same bytes as after a sound cold start.
- **Open, and not tried.** To refuse every call during a muster would also refuse them after each sound cold start, for as long as the fleet is away. Customers' profiles could keep watermarks as machines do, which would protect those who had seen the lost time.
