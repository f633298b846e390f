# Old ledgers that booted after a restore took the placers back

**Found by** a model that tested restores. A revoked token worked, a finished rerun was unknown, and one owner got 21 groups against a cap of 16.

**Cause.** Nothing ended the old incarnation: its marks still agreed with its disks. A placer linked to both, and took the higher term.

**Fix.** Before it opens, an incarnation puts a tombstone in place of every other's marks (`replica/retire.go`, `control/life.go`). No answer leaves without the mark, so this costs a running cluster nothing, and it stops earlier releases too.
It asks first, by raising the fence in the other directory's mark, which a group that lives must answer with an election. The tombstone is a swap from that very version, so no answer can slip between. A placer serves one incarnation (`placer/allegiance.go`).

**Tests.** `TestARestoreEndsOnlyLedgersThatHadStoppedAndThoseForGood`, `TestAClaimIsKeptAndEndsTheSavesOfEarlierLives`.

**Cost.** A restore opens 10 s later. A rehearsal on the real store costs the real directory one election, and ends a real cluster that cannot serve just then.

**Wrong turns.** A question in a cell of its own would go unanswered by a running earlier release, which would then be ended. Waiting for the shards' tombstones too kept the cluster closed while the store refused one shard's mark, so they follow in the background.
