# K15: a key that no job owns outlasted its minute while the leader kept changing

**Found** in the project's own records, and shown by a model that tested the blob store by restarting the ledgers every 20 s.

**Cause.** One leader had to see a key for 30 s, in case its submit was still under way, and each new leader began again.

**Fix.** Age no longer counts. A submit binds its key only under the leader that stored it, and that leader knows its own submits. So any other key that no job owns goes at the next sweep, which is at once under a new leader.

**Test.** `TestAKeyThatNoJobOwnsGoesThoughNoLeaderLasts` and `TestTheSweepSparesTheKeyOfASubmitThatIsUnderWay`.

[Freed memory](../../freed-memory.md) was mended later.
