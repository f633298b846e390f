# An election showed machines as offline

- **Found by:** a model that tested elections.
- **How it showed:** For up to 90 s, machines that had never left were listed as offline.
- **Cause:** Only the leader knew whom it had heard.
- **Fix:** The leader sends the directory's other ledgers a bit for each machine that it has heard itself, which a new leader uses for `lost_after`. With no such word, as after a cold start, a machine is `unheard`.
- **Test:** `TestMachinesStayOnlineAcrossAnElection`.
- **Cost:** A call to each other ledger every 20 s, or after a change. After an election a dead machine can be shown as online for up to twice `lost_after`.
