# A slow download gives up when one placer dies

- **Found by:** a model that tested slow lines, slow stores and large transfers.
- **Showed:** `results` exited at once, without trying the other placer.
- **Cause:** Patience counted from a call's start.
- **Fix:** It counts from the last headway, for up to an hour a call.
- **Test:** `TestPatienceCountsFromACallsLastHeadway`.
