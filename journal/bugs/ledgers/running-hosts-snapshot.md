# A running host's snapshot, with its store and placer

- **Found by** the model that built the muster.
- **Shows:** The resumed ledger's links are as they were, so it holds no muster, and a cheat who comes first is dealt again. `TestARunningHostThatResumesFromASnapshotWithItsPlacer` shows it.
- **Why there is no whole fix.** The host is in the very state that it had at the snapshot, random numbers too. A cheat whose connection has been idle since can send the bytes that it could have sent then, and so gets the answer that it would have had then.
  To withhold that, every key would have to wait for a fresh word from other owners: a muster for each grant.
- **Tried, and dropped.** The placer read a new connection only after an older, proven one had spoken. Its own tests and 24 seeds of the simulator passed, but by its rule it stops too little:
  - A placer that had no machine at the snapshot has nobody to wait for, and the cheat chooses the placer. To hold a muster then would hold one whenever a sound placer gets its first machine.
  - The older connection can be the cheat's own.
  - Where the only older machine is frozen, every newcomer waits for up to three minutes, honest ones with their stamps too.
- **Weighed, and not built.** A jump of the wall clock could begin a muster, but a guest's clock is set after it has resumed, if at all. Some hypervisors give a resumed guest a new generation ID, which a ledger could read before each key. That would be a fix on those alone, and there was none to try it on.
