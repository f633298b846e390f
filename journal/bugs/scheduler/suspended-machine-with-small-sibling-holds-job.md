# Suspending one machine held a job that the others could finish

- **Found by:** a model that tried to break the fixes for suspensions. The wait for suspended machines had caused it.
- **Showed:** An owner's large machine was suspended with four tasks, and its small one kept it reachable. The job was held with a false reason, though the others had the bare room.
- **Cause:** A task that waits for an owner counted as having a taker whenever that owner was reachable.
- **Fix:** It has none if a suspended machine holds tasks of the job, and no other machine of its owner's bids and can run them. The job then uses the bare room, or is held with no hour running.
- **What it broke at first:** The directory has such an owner for reachable for two more minutes, so the job counted its room, gave up waiting, and took 950 reads for 800. A suspended machine's room no longer counts: `TestTheRoomOfOwnersWhoseMachinesAreSuspendedIsNotSpent`.
- **Still so:** An owner who is away, and has any suspended machine that the shard has met, counts as kept away. That can put off the hour by up to a day, and `resume` ends it.
- **Test:** `TestAnOwnersSmallMachineDoesNotStandInForItsSuspendedOne`.
