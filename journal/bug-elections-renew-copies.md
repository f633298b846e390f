# Each election renewed the budgets for copies

**Found** as a lead in the code. An overload with elections could cost more than its hundredth of a read a group.

**Fix.** What copies have taken is in the job's note, at most half a second old.

**Test.** `TestElectionsRenewNoBudgetForCopies`.
