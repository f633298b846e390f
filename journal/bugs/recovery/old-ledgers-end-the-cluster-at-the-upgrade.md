# Ledgers from before a restore by 59ac79b ended the real cluster at the upgrade

**Found by** a model that tried to break the fixes for restores. They started first, and the real ledgers were then told to destroy their data.

**Cause.** That release gave its incarnations no order, and the first to start ended the other.

**Fix.** Between equal lives the facts decide (`register/rivals.go`). A restore inherited all of the earlier's, so an incarnation that lacks any of another's serves nothing and ends nobody. If each lacks some, the operator moves out the folder that is named.
Going by the store's list of ledgers was tried first, but 59ac79b wrote none.

**Test.** `TestOfTwoIncarnationsOfAnEarlierReleaseTheOneThatLacksAFactYields`.
