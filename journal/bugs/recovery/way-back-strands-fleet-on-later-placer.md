# The way back stranded workers whose placer had moved since the upgrade

**Found by** a model that tested restores. It took the changelog's steps in order, and no worker connected again.

**Cause.** The backup lacks the placer, and a worker of `7781b03` forgets at once any placer that the cluster does not list. The steps started the workers before `add-placer` was repeated.

**Fix.** That release cannot change, so the steps did: such a placer is added again before any worker can reach it. This release's workers [keep it anyway](lost-register-strands-fleet-on-retired-placer.md).

**Test.** None in Go, since only the last release's programs take part. The finder's script, with the steps in the new order, has every worker connect.
