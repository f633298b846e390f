# A submit stopped when the store lost its shared index

- **Found by:** a model that checked records against the promises. On seed 9304 "no hard error" failed once.
- **Showed:** During an upload a fault took the job's `slots/data-indexes-0`, its `data-copy`, and the index in the shared copy. The submit was refused with "the blob store has lost that index".
- **Cause:** A placer gave the same answer for a part that the index does not list and for an index that is gone, so the client took both as final.
- **Fix:** The second is now status 424. The client then sends the index and the missing parts again, up to three times, as it does other blobs. An earlier client treats 424 as it did 422.
- **Test:** `TestASubmitSendsAgainASharedIndexThatTheStoreHasLost`. The checker is unchanged.
