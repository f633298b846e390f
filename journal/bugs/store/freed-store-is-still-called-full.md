# The status cited a failed upload long after the store was freed

**Cause.** Only the next upload, or 15 minutes, ended the report. A placer cannot make a trial write, since it may delete nothing.

**Fix.** A ledger that hears of a failed upload tries a large write of its own. If that fails too, it repeats it every 5 s, and drops the report when it succeeds.
If it succeeds at once, the fault may be in the placers' credentials, and the report stands as before. So it does if the store is freed in the two seconds before the first trial.

**Test.** `TestTheStatusDropsAFailedUploadOnceTheStoreHasRoomAgain`.
