# A command for a rehearsal that does not answer can reach the real cluster

**Found by** a model that tested restores. A revocation that was given as a rehearsal started, in a profile that `7781b03` had used, took effect in the real cluster.

**Cause.** When a token's own placers fail, a caller tries the added ones, so that a profile outlasts a move. The list that `7781b03` kept names no incarnation, so it cannot be checked.
By the code, a newer list leads there too if the real cluster has begun a later life, which looks like a restore.

**Open.** Nothing was tried. Dropping the old list would strand the profiles whose tokens' placers are all retired. A rehearsal would have to know that it is one, which takes a new option.

**Test.** The script of this name in `internal/lab/knownbugs`, which is expected to fail.
