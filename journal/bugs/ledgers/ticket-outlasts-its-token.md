# An upload ticket outlasted its token

- **Found by:** a model that extended [the test of ended tokens](call-takes-effect-after-its-token-is-ended.md).
- **Showed:** after a reissue, the old token's ticket still added a module. A `prepare` that waited for the store gave a ticket after its token had ended.
- **Cause:** the directory's leader asked only whether the customer was barred, and knew a ticket's customer only from its own memory, which a new leader fills from the store.
- **Fix:** a ticket carries its token's hash, and leave is refused once that has ended. `prepare` checks its token again before it answers.
- **Test:** `TestATicketEndsWithItsTokenUnderAnyLeaderAndAtAnyPlacer`.
- **Cost:** tickets have a new form. An upload that spans the upgrade renews its own.
- **A wrong guess:** that a ticket regains its allowance at another placer, or after a restart. Its slots are blobs in the store, which all placers share.
