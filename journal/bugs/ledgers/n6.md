# A restore of a new cluster said that a ledger still ran the first release

**Found by** a model that tested the release, and seen once.

**Cause.** `restore` took a register that had reached no version for one that was never kept. A cluster in which nothing had happened was at version zero.

**Fix.** It says so only if the directory had changes, and had neither saved any nor begun a life. For `/readyz`, see [the status of a closed cluster](../recovery/whole-while-restored-cluster-is-closed.md).

**Test.** `TestANewClusterIsNotTakenForOneOfTheFirstRelease`.
