# A new leader raised the limit for owners whose large machines were away

- **Found by:** a model that tested holds and the margin, by reading. It was shown on the policy's simulated fleet.
- **Showed:** Eight of 22 owners had a small machine and a large one. After an election with the large ones away, the limit rose from 100 to 160 in ten seconds.
- **Cause:** A leader judges an owner's memory by the machines that it has met itself.
- **Fix:** An owner who has drawn a card of the job counts as having the memory. One who has not is still judged by the machines that come.
- **Cost:** A tight job whose owners lower their `--memory` midway is held for an hour, or until it is resumed.
- **Test:** `TestANewLeaderRaisesNoLimitForOwnersWhoseLargeMachinesAreAway`.
