# A reissued token needs the customer's key to read transcripts

*This still holds.*

**Problem.** `customers reissue` hands the operator a token of the account, and `audit` with it gave the transcripts. A model found that by reading the threat model against the manual.

**A wrong belief.** The last release held that the operator's call and the customer's are the same bytes, so that no fix was possible. But a customer who has submitted has a key that the operator never sees, and the cluster has its public half, which nobody can replace.

| option | verdict |
|---|---|
| a reissued token loses the earlier jobs' transcripts | takes the audit from a customer just after its token leaked |
| show the job's secret | gives the ledgers a secret that they had destroyed, and colleagues lack it |
| ask every token for the key | would also stop an operator who kept an invitation, but breaks every auditor and program that has only a token |
| **ask a reissued token for a pass, which is sealed to the key** | chosen. Other tokens make the same calls as before |

`given` needs the pass too, since it lists the same charges.

**Costs.** Two more calls for each transcript under a reissued token. A customer who has lost both its token and its key cannot audit; it can still see each owner's count.

**What stays.** An account with no key, whose jobs are all from `59ac79b` or earlier, has nothing that tells its customer from an operator.

`scripts/bugs/servers/call-takes-effect-after-its-token-is-ended` is ported: it invites a customer, since an owner's invitation no longer waits for the store.
