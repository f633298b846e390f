# The keys of jobs that a restore ended outlasted changes of leader

**Found by** a model that recorded clients' requests under restores and kills. With the directory's leader restarted every 14 s, a key was still there after 121 s.

**Cause.** `destroyOnceStopped` challenged the old incarnation and waited 20 s, and each new leader began again. That is the mistake of [K15](k15-unowned-key-outlasts-its-minute.md).

**Fix.** The keys go as soon as the old directory's mark is a tombstone, which it is before a restored cluster opens. Keys and marks came in the same release, so the tombstone stops every cluster that has keys.
A running cluster still answers the challenge, for a rehearsal by `7781b03`.

**Test.** `TestARestoreDestroysAnEarlierIncarnationsKeysAsSoonAsThatHasStopped`. It replaces one of the challenge. That a running cluster gets no tombstone is in `TestARestoreDestroysNoKeyWhileTheEarlierDirectoryMovesItsMark` and `TestARestoreEndsOnlyLedgersThatHadStoppedAndThoseForGood`.
