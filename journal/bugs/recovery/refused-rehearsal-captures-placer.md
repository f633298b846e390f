# A refused rehearsal on the real store can capture a real placer

**Found by** a model that read the code, and shown on real servers. After the placer's second restart, `jobs` exited with 5 and gave the rehearsal's refusal.

**Cause.** A placer serves the first incarnation that shows that it shares the store, for as long as its directory has a leader (`admit` in `placer/allegiance.go`). A directory that is closed for good has one.

**Fix.** A restored directory tells placers of no leader until it has ended the others and claimed its life (`awaitClaim` in `ledger/hosted.go`). So it keeps no placer from another incarnation, whatever keeps it closed.
A placer that reaches no other still relays to it, which is how the operator's commands learn the reason.

**Test.** `TestARefusedRehearsalKeepsNoPlacerFromTheRealCluster`.

**Cost.** A placer that meets the rehearsal first serves about a second later. One that reaches two incarnations, of which neither serves, changes between them each second.
