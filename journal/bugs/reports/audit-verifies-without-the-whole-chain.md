# An audit was `verified` without the whole chain

- **Found by:** models that tested who may read.
- **How it showed:** The verdict was `verified` although a run that counted was deleted, or a restore or the store had lost charges.
- **Cause:** Three rules decided on `partial`: one for bundles, one for a lost handout, and none for the rest.
- **Fix:** One rule, `demandWholeChain`. The audit of an earlier run also sees a run that is missing between it and the last. The status sets `readers_incomplete` when a merge shuts an owner out of a run that a restore cut short.
- **Test:** `TestAnAuditThatLacksADeletedRunIsPartial`, `TestAnAuditVerifiesNothingOnceChargesAreLost`, `TestADryRunSaysWhichRecordsARestoreHasCutShort`, and `checkVerdict` in the seeded test, which now also has overruns.
- **Cost:** Programs that ask for `verified` see `partial` after such a deletion or restore. The exit code stays 0, as in `c84e5ac0`, unless the cluster itself cannot rule out a forbidden reader.
- **Not done:** `restore-loses-a-forbidden-reader` stays open. Grants after the backup were only in the lost logs: a mark has an index and no owner, and machines' word is not trusted. Histories in which the owner did and did not read leave the same store, so any finding would be a guess.
