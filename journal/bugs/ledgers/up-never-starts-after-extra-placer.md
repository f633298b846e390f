# `capline up` could not start after a further placer had been tried

- **Found by:** a model that followed the manual.
- **Showed:** It waited two minutes for a placer that it does not run, and then stopped every server.
- **Cause:** It waited for every problem of `cluster status` to go.
- **Fix:** It waits for its own servers and for a leader of each group, and then notes what else is wrong.
- **Test:** `TestAClusterIsReadyWithoutTheServersThatOthersRun`.
