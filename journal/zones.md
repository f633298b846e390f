# Zones, and numbers that move

## The problem
With six ledgers listed zone by zone, the loss of one zone left 5 of 13 groups with no leader, and the status had said "whole".
The dead ledgers could then be replaced only at their old addresses, since a group changes its members by its own quorum.

## The rule
No zone holds more than half of a group, rounded down. A greedy fill always completes a group if any can be completed, so one check of the ledgers decides every change.
A zone is written into the address, `ZONE=HOST:PORT`, so `init`, `add`, `replace` and `restore` needed no new flag, and no two lists can get out of step.
The warning goes by who votes and is up, and not by the layout: a layout that keeps the rule says nothing once a ledger is down.

## Moving a number
To a group, the same number on an empty disk is an old story: see [the recovery rule](recovery-rule.md). What is new is that the old host may return. Only the last option was built.

| who decides a move | verdict |
|---|---|
| the survivor, by forcing a membership | A second way to change members, outside Raft's rules. |
| the directory | It may be one of the groups that have no quorum. |
| the command, in the store | The operator's machine may have no way to the store, and a mistyped address would have shut the old host out. |
| **the new host, in the store, as it first starts** | A folder that is never started changes nothing. The directory records the move when it can. |

The marks already keep one history, whoever votes twice. The harm that was left is that two old hosts return together, commit between themselves, and are then shut out with the only copies.
So the new host raises each stuck group's fence after its claim, and a replica looks for a later generation of its own after each new fence. That is one request for each replica and election, made by followers in the background.
Looking just before the fence would have put it in every failover.

The plan said that a new host votes only once it reaches the mark. With two of three lost, nobody could then be elected to fill it. It votes only *for a log* that reaches the mark, as any empty disk does.

`model/moves.pml` holds in 4.6 million states, and fails with any of five parts removed. Its first form kept each host's copy of the mark, and passed 70 million states without an end; one bit for "has the present version" says the same.
The variant `NO_REFUSAL` shows little, since the property nearly restates that rule.

**Limit.** Old hosts that return between the new host's last survey and its fence can still commit. Nothing is lost, but that group then needs their disks.

## Measured
`zone-and-brownout` has a floor of 176.9 s. Each row is one run, on a host of 32 cores at a load of 90 to 230, and the two did not lose the same zone.

| | time | of the floor | longest stall | keys a second, in the last 6 s of the cut |
|---|---|---|---|---|
| zones and [repeats](slow-store.md) | 224.0 s | 1.27 | 1.0 s | 5,700 |
| and a placer that reaches no leader for 2 s sends its machines away | 213.3 s | 1.21 | 2.6 s | 9,400 |

The second row was not foreseen. A placer in a zone that is cut off still hears its own zone's ledgers, so it counted as serving, and kept a third of the fleet idle.

With two of six ledgers frozen under load, the two commands took 24 s, and the cluster was whole 9 s after the new hosts started. Thawed, both old hosts exited.

## Where jobs and leads go
Only the shard with the fewest groups was tried. The directory's leader now weighs all, and names its choice in the command: nine ledgers admit six jobs where they admitted two.
A shard is healthy if it has polled within 2 s. Leads move only for a gain of a fifth, since each handover gives owners one more saved allowance. That weighs live groups, held jobs' too, and its gain was not measured.
