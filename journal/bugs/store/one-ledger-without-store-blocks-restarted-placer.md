# One ledger that lacked the store kept a restarted placer from relaying any call

**Found by** a model that tested restores. After one restart in three, the placer answered 503 for 33 s, though two ledgers served.

**Cause.** A placer asked one ledger for the proof of a shared store, and waited 30 s if it hung. Since [another fix](../recovery/rehearsal-placer-denied-its-copy-serves-real-ledgers.md) it relays nothing meanwhile.

**Fix.** A proof that has taken 6 s is asked of the other ledgers too, and the first answer settles it (`placer/allegiance.go`).

**Test.** `TestAProofThatHangsAtOneLedgerIsAskedOfAnother`.

**Cost.** Such a restart still takes 6 s and a few more. On a slow store each ledger may write a trace, where one did.
