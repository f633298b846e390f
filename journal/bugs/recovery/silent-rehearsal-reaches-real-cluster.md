# A command for a rehearsal that does not answer can reach the real cluster

**Found by** a model that tested restores. A revocation that was given as a rehearsal started, in a profile that `7781b03` had used, took effect in the real cluster.

**Cause.** When a token's own placers fail, a caller tries the added ones, so that a profile outlasts a move. The list that `7781b03` kept names no incarnation, so it cannot be checked.
By the code, a newer list leads there too if the real cluster has begun a later life, which looks like a restore.

**Fix.** A rehearsal [no longer tells of the real placers](rehearsals-workers-join-real-cluster.md), which ends the second road. The old list now belongs to the addresses of the profile's logins, and a token with none of them does not get it (`ownsEarlierList` in `cli/cluster_placers.go`).

**Test.** `TestTheListOfTheLastReleaseIsNotForARehearsalsToken`.

**Cost.** A token whose placers are all retired, and that shares no address with a login, loses the old list. The changelog has the step.

**Left.** A profile with no login keeps the list for customers' tokens. There a rehearsal's token and one whose placers are retired look the same, and the second is a customer's script that would stop at the upgrade.
`TestARehearsalsCustomerInAnOldProfileWithNoLogin` is expected to fail.
