# A rehearsal's workers move to the real cluster's added placers

**Found by** a model that tested restores. Of twelve workers, one or two enrolled in the real cluster, and four to six exited on its refusal.

**Cause.** A rehearsal inherits the added placers. A worker takes them from a heartbeat, and does not check where they lead as [a caller does](rehearsal-reaches-real-cluster-by-added-placer.md).
`invite` without `--addr` writes them into new tokens too. An invitation from before the backup is good in both clusters.

The rule that failed was that a restore owns the added placers which it inherits.

**Fix.** An inherited placer is unproved, and no worker, profile or token learns of it (`directory/placers.go`). The directory's leader asks at its address whom it serves, until it names this incarnation (`ledger/added.go`).
It does so only after [the proof of a shared store](rehearsal-changes-the-real-cluster.md), so a real placer never names a rehearsal. Whoever has the address already keeps it, so a true restore moves no machine.
`add-placer` asks the same, and refuses a placer of another incarnation. It proves no inherited one that names none, as those of `7781b03`. No worker had to change, so those of earlier releases are covered too.

**Tests.** `TestOnlyTheRestoreThatAnAddedPlacerServesTellsOfIt`, `TestARestoredClusterGivesAMachineOnlyThePlacersThatAreProved`, `TestAnUnprovedPlacerIsKeptButNeverLearnt`.

**Cost.** After a restore, newcomers hear of an added placer up to 16 s after it serves. Where ledgers cannot reach its address, that waits for `add-placer` to be repeated, as the status says.

**Left.** An address that is not inherited, or was removed first, is taken on the operator's word. So `add-placer` in a rehearsal can hand out a real placer that names no incarnation, and the status shows it as any other.
Refusing those would also stop `add-placer` in a cluster that still runs `7781b03`, and for a placer that has yet to link.

**Not chosen.** Comparing `blobs` with the backup's: a copy on another host can have the same path, and a true restore another.
[The caller's own check](rehearsal-reaches-real-cluster-by-added-placer.md) stays, for a profile that still lists an address which has since been given to a rehearsal.
