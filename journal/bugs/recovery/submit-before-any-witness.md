# A lost upload can be sent again before any machine is back

- **Found by** reading the rules of the [stop](../budgets/colleague-resends-upload-lost-with-the-store.md).
- **Shows:** After a restore on an old store, with no machine back, a submit is not stopped. `TestASubmitOnAnOldStoreBeforeAnyMachineIsBack` is expected to fail.
- **Cause:** The lists went back with the store, and only machines can show that.
- **Tried:** To take the submit, and hold its job like an earlier upload's while a doubt or an inquest is open. A watermark that proves the store old cancels it unread, and a submit that races the finding is compared again. That took about 25 lines.
  In the simulator no key left after an old store or a rollback, and on the latest store the job went on when the fleet came back.
- **Why it was not kept:** A cluster that lost nothing, and whose fleet has gone, has the same bytes. So after any cold start or restore it ran no job at all, however many new owners it had, until the operator vouched. That breaks the promise that jobs finish once enough owners are reachable.
  Seven of 59 related scenes failed. In one, three of five owners were revoked after a restore, and the inquest could then never end.
- **Open.** While no witness has answered, a new upload must either wait or risk being a repeat. The wait that exists, a minute after a cold start and 15 s after a restore, covers a fleet that is there.
