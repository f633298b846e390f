# A refused rehearsal on the real store can capture a real placer

**Found by** a model that read the code, and shown on real servers. After the placer's second restart, `jobs` exited with 5 and gave the rehearsal's refusal.

**Cause.** A placer serves the first incarnation that shows that it shares the store, for as long as its directory has a leader (`admit` in `placer/allegiance.go`). A directory that is closed for good has one.

**Open.** Nothing was tried. A refused ledger could withhold its proof, but a placer may have taken that before the refusal, and after a true restore it is how the operator's commands learn the reason.

**Test.** The script of this name in `internal/lab/knownbugs`, which is expected to fail.
