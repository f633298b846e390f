# `cluster forget` called a placer that had just stopped "running"

- **Found by:** a model that saw it once. Another reproduced it by freezing a placer and running the command at once.
- **Showed:** exit 2, with "is running: stop it first".
- **Cause:** ledgers miss a placer up to 5 s late if it breaks no call as it goes: after a power cut, or between two calls.
- **Fix:** the command waits that long before it refuses.
- **Test:** `TestAPlacerThatHasJustStoppedIsNotTakenForRunning`.
- **Cost:** refusing a placer that does run takes 6 s.
