# A running host's snapshot, with its store and placer

- **Found by** the model that built the muster.
- **Shows:** The resumed ledger's links are as they were, so it holds no muster, and a cheat who comes first is dealt again. `TestARunningHostThatResumesFromASnapshotWithItsPlacer` shows it.
- **Why there is no whole fix.** The host is in the very state that it had at the snapshot, random numbers too. A cheat whose connection has been idle since can send the bytes that it could have sent then, and so gets the answer that it would have had then.
  To withhold that, every key would have to wait for a fresh word from other owners: a muster for each grant.
- **Weighed, and not built.** A placer could take a new connection only after an older one has spoken, but the cheat can own the older one. A jump of the wall clock could begin a muster, but a guest's clock is set after it has resumed, if at all. Each would narrow it, and each would hold musters on sound clusters.
