# A lost customer's account is made again

*This still holds.*

**Problem.** After `--register-lost`, a customer who was invited after the backup was gone, and nothing told the operator what it had been called. "Smith LLP" was invited again as "Smith and partners",
and a new profile sent the same documents under a second budget. A customer's record of sent documents is filed under its name.

**A wrong belief.** The last release called this unfixable, since a lost customer and a newcomer make the same calls. But the store already had every customer's name, sealed, so that another spelling would find the record. Nothing listed them.

| option | verdict |
|---|---|
| compare documents across customers | shows each what the others sent |
| give every newcomer the records that nobody owns | stops a true newcomer, who lacks their key |
| refuse new customers while a lost one has no token | stops a true newcomer too, and the operator who reissues in bulk to get past it has learned nothing |
| **make the accounts again, with no token** | chosen. `customers list` and `invite` name them, and `customers reissue` or an invitation of the same name gives one a token |

The account enters as an ordinary fact of the register, with a hash that follows from its name and that no token has. So no format changed, and two restores make one account.

**Costs.** One read of the store for each customer, in a restore that lost the register. Its quota, standing and jobs are still lost. A name whose invitation failed halfway comes back too.
If a newer backup then turns up, the first account keeps its name unless the remade one was given a token, which then ends the first token.

**What stays.** One firm that the operator invites under two names is two customers. That is in the threat model.
