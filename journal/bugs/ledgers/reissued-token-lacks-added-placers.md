# A reissued token named only the founding placers

- **Found by:** a model that tested the operator's commands. Release `7781b03` has it too.
- **Showed:** once the founding placers were retired, each `reissue` ended the old token and printed one that reached nobody. So did `login --share`.
- **Cause:** they copied the addresses of the caller's own token, where `invite` adds those that the operator has added.
- **Fix:** all new tokens take their addresses from `Caller.ListedPlacers`.
- **Test:** `TestAReissuedTokenNamesTheAddedPlacers`, `TestASharedLoginNamesTheAddedPlacers`.
