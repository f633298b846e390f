# A ledger keeps its vote until its group lets it go

*This still holds.*

**Problem.** Two ledgers of six lost their disks. Started empty they recovered, but after two `cluster replace` commands, which both exited with 0, four shards never elected again.
The layout is a goal, and a ledger opened only what the goal gave it. Who votes is in each group's log, which cannot change without those very votes.

| option | verdict |
|---|---|
| refuse the command while a group has no quorum | not enough. The disks can go just after the command, `cluster add` also moves replicas, and clusters that are wedged already would stay so |
| record former members in the layout | a new format, and layouts that are stored lack them |
| force a new membership on the survivor | a second way to change members, outside Raft's rules |
| **ask the peers who is a member, and open that** | chosen. The empty replica recovers by [the usual rule](recovery-rule.md), so safety rests on nothing new |

The refusal is there as well, since a command that cannot work should say what will. The directory's leader makes it, because the operator's machine may not reach every ledger.
And a leaving ledger's address may be given again, which takes it back: before, a replacement with a mistyped address could be undone only with a further machine.

`remove` may still give replicas to a ledger that is down. Refusing that would leave two dead ledgers each waiting for the other's removal, and the one that leaves keeps its vote meanwhile.

**Costs.** A ledger that holds only some groups surveys its peers twice a second after it starts, until every other group has a leader. A refusal takes 8 s, which lets an election finish.
