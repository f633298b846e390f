# A customer who was invited again in another case got a second budget

**Found by** a model that tested restores. One owner was given 140 of 200 documents, whose cap was 100.

**Cause.** Lists of sent documents are filed under the exact name, though `invite` takes like names for one.

**Fix.** The store keeps each customer's first spelling under the folded name, and a new account is filed under that (`control/spellings.go`). Filing by the folded name itself would have moved every list of earlier releases.

**Test.** `TestACustomerWhoIsInvitedAgainInAnotherCaseFindsWhatItSent`.

**Cost.** Inviting a customer needs a write to `archives/sent/`.
