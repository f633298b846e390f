# A way back that was abandoned was taken for the later branch

**Found by** a model that read the fixes for restores, and shown on real processes by another. An owner who was suspended after the upgrade was active again after a way back that was given up, and a restore.

**Cause.** An earlier release claims no life, so a restore made [all of its rulings the latest](way-back-then-restore-undoes-decisions.md).
Those included what it had only inherited from before the upgrade, and what the upgraded ledgers decided otherwise when they were started again.

**Fix.** Only what it decided itself is the latest (`register/returned.go`). Each leader of a life notes which of the earlier releases' pieces it has seen, and at which version, so its later rulings win.
An incarnation that no life has noted counts as returned too. Before, a restore that ended it and then failed to begin forgot that it had run last.

**Test.** `TestTheLastAcknowledgedRulingWinsOverEveryBranchOfTheRegister`, which is seeded and uses the real register. It fails without either part.

**Cost.** A listing of the register at each change of the directory's leader, and one small blob for each incarnation of an earlier release.

**Left.** A command that changes nothing leaves no trace in `7781b03`, though [it now does in a life](../ledgers/repeated-ruling-loses-to-another-branch.md). It therefore does not outrank another branch's change.

What is left falls under the known issue `repeated-ruling-loses-to-another-branch`.
