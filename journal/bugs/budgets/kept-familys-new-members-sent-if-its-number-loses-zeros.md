# A kept family's new members were sent once its number lost its zeros

**Found by** a model that tested the fixes for second budgets.

**How it showed.** Family `00017` came again as `17`, and its ten new members were sent.

**Cause.** Names were matched between batches as strictly as within one.

**Fix.** Between batches they are matched without a number's leading zeros, and in any letter case.

**Test.** `TestAKeptFamilyStaysKept/by_its_number`.
