# A profile's second token did not learn of added placers

**Found by** a model that tested restores. After the placers were replaced, a customer's commands exited with 5 while the operator's, in the same profile, worked.

**Cause.** [To tell a rehearsal apart](../recovery/rehearsal-reaches-real-cluster-by-added-placer.md), the profile kept a list for each set of addresses in a token. A later token has more addresses.

**Fix.** It keeps the list under each of a token's addresses, and reads the one that was written last (`cli/cluster_placers.go`).

**Test.** `TestTokensShareAddedPlacersOnlyIfTheyShareAnAddress`.

**Cost.** Tokens with no address in common still learn each for itself, since either may be a rehearsal's.
