# A lost customer who is invited under another name has a second budget

**Found** in the project's own records. It is open.

**How it shows.** After `--register-lost`, "Smith LLP" is invited again as "Smith and partners", and a new profile sends the same documents.

**Cause.** A customer's record is sealed to its own key, and the name is all that ties a new account to it.

**What was tried.** A name in another case or spacing [now finds the record](bug-customer-in-other-case-gets-second-budget.md), and an invitation that was acknowledged is lost only with the register.
Another name is, to the cluster, another customer. Comparing across customers would show each what the others have sent. Giving every new customer the records that nobody owns would stop a true newcomer, who lacks their key.

The other two parts have nothing to compare with either: a job of a release before lists that a restore forgot or a colleague deleted, and a Go program whose `Input.Digests` leave documents out.

**Test.** `k3-lost-customer-under-another-name`, which is expected to fail.
