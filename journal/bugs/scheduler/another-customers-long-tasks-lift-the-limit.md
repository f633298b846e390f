# Another customer's long tasks lift a job's limit

- **Found by:** a model that tested slow lines, slow stores and large transfers.
- **Showed:** Beside tasks of 200 s, a job of short ones made 10,963 reads for 9,600, and its limit rose from 60 to 66.
- **Cause:** An attempt's time in a queue was guessed once, at the deal, from the shard's own jobs. Past that it was kept too long.
- **Fix:** A machine's letters already say which tasks have not begun. That time no longer counts against the attempt, up to a ceiling (`policy/waits.go`). The same job made 9,667 reads at a limit of 60.
- **Test:** `TestATaskThatHasNotBegunIsNotLost`, and for the ceiling `TestAMachineThatNeverBeginsKeepsItsTaskForAnHourAtMost`.
- **Cost:** A machine that falsely says so keeps a job with no spare reads waiting for an hour, where it had two minutes. A queue of over an hour behind another shard's task still counts as a loss.
