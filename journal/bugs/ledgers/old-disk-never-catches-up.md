# A ledger with a very old disk never caught up

- **Found by:** a model that tested changes of membership.
- **Showed:** With a disk from before both of its peers were replaced, its replicas waited for those peers for ever.
- **Cause:** A replica was given its seeds once, from the layout on the old disk, so it had no address at which to answer its leader.
- **Fix:** Replicas get the members of each layout that their ledger learns.
- **Test:** `TestALedgerCatchesUpFromADiskThatNamesNoPresentPeer`.
