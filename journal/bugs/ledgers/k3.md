# A lost customer who is invited under another name has a second budget

**Found** in the project's own records. It is open.

**How it shows.** After `--register-lost`, "Smith LLP" is invited again as "Smith and partners", and a new profile sends the same documents.

**Cause.** A customer's record is sealed to its own key, and the name is all that ties a new account to it.

**What was tried.** A name in another case or spacing [now finds the record](../budgets/customer-in-other-case-gets-second-budget.md), and an invitation that was acknowledged is lost only with the register.
Another name is, to the cluster, another customer. Comparing across customers would show each what the others have sent. Giving every new customer the records that nobody owns would stop a true newcomer, who lacks their key.

So no fix is possible. The new profile has no key of the old one's, and the servers must not be able to test a document against a list. A lost customer under a new name and a true newcomer
with the same public documents then make the same calls to the same cluster, and the second must be served.

The other two parts have nothing to compare with either: a job of a release before lists that a restore forgot or a colleague deleted, and a Go program whose `Input.Digests` leave documents out.

**Test.** `k3-lost-customer-under-another-name`, which is expected to fail.

[remade-customers.md](../../remade-customers.md) has what was done later.
