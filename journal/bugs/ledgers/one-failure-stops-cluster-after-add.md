# After `cluster add`, one failure stopped the cluster

- **Found by:** a model that tested changes of membership.
- **Showed:** A ledger paused for 4 s before the new one had started, and its groups kept two voters from then on.
- **Cause:** A silent voter that was to leave was taken for dead and removed first.
- **Fix:** A voter leaves only once its successor has a vote. The old order was there so that a restarted replica need not wait for a dead voter, which the mark has made needless. It never lowered a quorum.
- **Test:** `TestAPauseBeforeANewLedgerStartsCostsNoVote`, and `TestMembersChangeInTheSafestOrder`, in which the case that demanded the old order was replaced.
