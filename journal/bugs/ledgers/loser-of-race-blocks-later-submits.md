# The loser of two racing submits blocked later ones

**Found by** a model that tested the customer's commands. The winner's upload could not be carried on, and `--fresh-budget` was refused.

**Cause.** The loser's folder stayed unsettled, and the first folder that fitted was taken.

**Fix.** The command goes first by the jobs that the cluster has. A folder that is refused as already sent is settled, an open job is preferred, and one that has yet to open must agree on the budget.

**Test.** `TestTheLoserOfARaceIsNotTakenUp`.
