# A lost manifest hid other reasons

**Found by** a model that read the ledgers' code, and left a test that was expected to fail. The status of a suspended customer's job named only its lost manifest.

**Cause and fix.** That reason replaced the shard's, and now comes before it.

**Test.** `TestAnEmptiedManifestHidesNoOtherReasonAndTheSameSubmitMendsIt`.
