# A slow download counts as lost

- **Found by:** a model that tested slow lines, slow stores and large transfers.
- **Showed:** Nine groups that took 150 s to download were read 41 times for 18, and the limit went to the cap.
- **Cause:** An attempt's clock began at the deal.
- **Fix:** As for [a queue](another-customers-long-tasks-lift-the-limit.md). The ceiling grows by the time that four usual records take at 1 KiB/s. A wait of unknown length gets no copy until it is twice the job's usual, since the copy would wait too.
- **Test:** `TestATaskThatHasNotBegunIsNotLost`, `TestSlowLinesCostOnlyTime`.
