# One owner takes nearly all of a small rerun

- **Found by:** a model that tested placement.
- **Showed:** An owner with 24 machines got 85 of 87 groups, where the bound is 36%.
- **Cause:** An allowance is one window's worth, and the window was sized for the whole upload.
- **Fix:** The window is no wider than the run's own cards. It doubles as before, and also while such a rerun stands idle, so that a few owners can still finish it.
- **Test:** `TestAnOwnerWithManyMachinesGetsOnlyItsShareOfASmallRerunUnlessOthersStayAway`.
- **Cost:** Where most owners do not bid, such a rerun waits 25 s for each doubling.
- **Limit:** Every owner may draw one card, so a rerun of one or two groups goes to whoever asks first.
