# A limit rose for part of a loss, and the job was then held

- **Found by:** a model that reviewed the tests of elections.
- **Showed:** On the policy's simulated fleet four of 12 machines died, and their owners stayed reachable. With an election every 80 or 100 s, five seeds of 12 were held at a limit of 24. The others finished at 26.
- **Cause:** The dead machines' attempts were given up half a second apart. The limit rose for the first 15 reads of 44. That gave the dead machines' owners room too, so the job did not seem to lack the other 29.
- **Wrong guess:** That it took elections. They only spread the losses, as do deaths a few seconds apart.
- **Fix:** While attempts are recalled or cards are on their way, a rise waits up to 13 s, the most by which the last words of machines that die together differ. All 12 seeds finish at 26.
- **Cost:** Such a rise comes up to 13 s later.
- **Test:** `TestALimitRisesOnceForMachinesThatDieTogether`, and the old case in `TestElectionsDoNotPutOffTheLossOfADeadMachinesAttempts`.
- **Still open:** [`dead-machines-keep-the-last-room`](dead-machines-keep-the-last-room.md) and [`frequent-elections-stall-a-tight-job`](frequent-elections-stall-a-tight-job.md).
