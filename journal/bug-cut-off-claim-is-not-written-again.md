# A claim that the store lost was never written again

- **Found by:** the recorder, once, on seed 9304 at `6a390f45`.
- **Showed:** A submit began at 77 s, during faults of the store. At 88 s the store lost 33 blobs and all servers lost power. The job's spare manifest and list were written again. Its claim was still missing at 1293 s.
- **The job did not open.** The record has no status of it, and no key of it among the blobs that were lost or left. Its manifest was never sent again.
- **Likely cause:** `escrow.Store.Create` writes to the store first, and then makes copies. A ledger that dies in between, or never hears the store's answer, leaves a claim with no copy. The logs do not say whether that call returned, so this is inferred.
- **Harm:** None was found. A submit binds a job only after its claim has copies, and a repeat copies a claim that it finds. But `docs/blob-stores.md` says of every lost claim that it is written again, and the checker holds the product to that.
- **Open.** No fix was built. Copies cannot simply come first: the store decides which cluster has a job, and a loser's copy could be written back in the winner's place.
  The checker is unchanged. It excuses the spare manifest of a job that never opened. The same rule would be too wide for claims, since an abandoned job never opens either, and its claim must last.
- **Test:** `TestKnownAClaimThatWasCutOffIsWrittenAgain`, expected to fail. It fails outright if the write that was cut off reports success.

It was first reported as `lost-claim-is-never-written-again`.
