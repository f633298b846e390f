# A machine that slept through a known loss condemned a sound restore

- **Found by** a model that tested restores.
- **Showed:** A laptop woke after a restore on the live store. A rerun was cancelled, all tags were void, and no upload could run again.
- **Cause:** The pieces of a life that was cut short stay short, so its watermarks proved the same loss at every later restore.
- **Fix:** The directory and the register keep the first life that no finding or verdict has written off. Earlier watermarks prove nothing more.
- **Test:** `TestAMachineThatSleptThroughAKnownLossCondemnsNoLaterRestore`.
