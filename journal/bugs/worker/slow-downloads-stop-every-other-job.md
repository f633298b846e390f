# A dozen slow downloads stop every other job

- **Found by:** a model that tested slow lines, slow stores and large transfers.
- **Showed:** Another customer's job had no result in 91 s, with false reasons.
- **Cause:** Records shared one pool with the sockets' backlogs. Half full, it held back all bids, and an eighth full all data.
- **Fix:** Records have [a pool of their own](../budgets/large-groups-make-placer-drop-machines-and-spend-budget.md), of which a job may have as much as is still free. It holds back no bid.
- **Test:** `TestOneJobsRecordsWaitTheirTurnAndLeaveRoomForAnothers`.
- **Cost:** A placer's worst case is 1 GiB more. A machine that allows no input is dropped after 30 s, where it was 5.
- **Not done:** A record that is under way is still sent to its end after its job has ended.
