# A claim that the store lost was never written again

- **Found by:** the recorder, once, on seed 9304 at `6a390f45`. It was first reported as `lost-claim-is-never-written-again`.
- **Showed:** A submit began at 77 s, during faults of the store. At 88 s the store lost 33 blobs and all servers lost power. The job's spare manifest and list were written again. Its claim was still missing at 1293 s. The job never opened.
- **Cause:** `escrow.Store.Create` writes to the store first, and then makes copies. A ledger that dies in between, or never hears the store's answer, leaves a claim with no copy. The run's logs did not say whether that call returned, so this is inferred.
- **Fix:** `escrow.Store.Insist` first keeps an *intent* on as many disks as a copy. If the call is cut off, any holder repeats the `Create`, which makes the copies if the store has this cluster's bytes.
  Copies could not simply come first: the store decides which cluster has a job, and a loser's copy would be written back in the winner's place. An intent is never read, and replaces nothing.
  The key to a customer's lists and the mark of added parts have intents too. [Lists do not](../budgets/list-that-the-store-refused-counts-as-sent.md).
- **Tests:** `TestAClaimThatWasCutOffIsWrittenAgain`, and the others in `cut_off_test.go`. The checker is unchanged.
- **Cost:** A sync on two or three ledgers and one more question, for each submit. A claim that the store refused is now made once it takes writes again, as a late write could always have been.
