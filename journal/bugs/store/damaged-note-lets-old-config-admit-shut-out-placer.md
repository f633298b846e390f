# A damaged note makes an old config count

- **Found by:** a model that tried to break [the fix for a damaged note](../recovery/damaged-note-withdraws-a-token-after-restore.md). That fix did not cause it.
- **Showed:** A placer was shut out under `7781b03`. After the upgrade a ledger was rebuilt from an older config, which rightly counted for nothing. When its `placer-tokens.json` was then emptied, the old token was accepted and the present one refused.
- **Cause:** Only that note says whether a config has been edited, and no ruling knows a token that was withdrawn before the upgrade. So the old token passes for a new one.
- **Open:** No fix was tried. Taking such a config for unedited would ignore a true edit at the same start, and leave a stolen token in force.
- **Test:** its script, which is expected to fail.
