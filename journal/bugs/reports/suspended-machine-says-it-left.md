# `worker leave` said "left" while its owner was suspended

**Found** as a lead by a model that tested the clients. The identity was erased, and the machine stayed active at the cluster.

**Cause.** Every refusal was taken to mean that the cluster had no use for the machine.

**Fix.** Only an unknown machine or token means that, and a ledger now answers so for a revoked owner, as it does to an enrollment. Otherwise the worker stops, keeps its identity, and says that the cluster has not heard.
A suspended token still changes nothing.

**Test.** `TestAMachineOfASuspendedOwnerDoesNotClaimToHaveLeft`.

**Not a bug.** The same model saw `worker drain` wait with the placers down. It waits only while it has results to report, and ends as soon as a placer is back. Ctrl-C and `leave` do not wait.
