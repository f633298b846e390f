# Zones, and numbers that move

*This still holds.*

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
So after its claim the new host raises the fence of each group that no ledger in reach leads, and a replica looks for a claim on its own number after each new fence. That is one request for each replica and election.

The plan said that a new host votes only once it reaches the mark. With two of three lost, nobody could then be elected to fill it. It votes only *for a log* that reaches the mark, as any empty disk does.

`model/moves.pml` holds in 13.8 million states, and fails with any of nine parts removed. Its first form kept each host's copy of the mark, and passed 70 million states without an end; one bit for "has the present version" says the same.
The variant `NO_REFUSAL` shows little, since the property nearly restates that rule.

### A claim is not yet a verdict
At first the claim itself shut the old host out, after a check that the survivors had everything. Old hosts that confirmed something between that check and the fence were then refused for good, with the only copies.
That had been written down as a limit. A test that holds the claim back shows it every time, for a move and for a [resumed salvage](resumed-salvage.md).

| design | verdict |
|---|---|
| check again after the fence | It finds the harm, and cannot undo it. |
| an old host vetoes any claim that it sees | A zone that is cut off, and still reaches the store, would veto its own replacement for ever. |
| only the claimant withdraws | One that dies halfway holds the old host back for good. |
| **claim, fence, check, and then one verdict, which anybody may give as "withdrawn" after 15 s** | Only this was built. The store takes the first verdict, so the 15 s decide nothing but time. |

The second check compares each survivor with the mark as it is then, since its own last look may be a second old.
A winner of an election now looks for a claim after its own fence too, or it could take a group that the move had spared. That adds one request to each failover.

With the check, the verdict and the withdrawal in it, the model showed a loss. Two moves each find all that is confirmed on the other's old host, and both are made. It takes old hosts that each answer only one of the new.
So a host counts for the check only if its own number is under no claim, which each move looks for after making its own.
The first Go test of that passed without the fix, apparently since the survivor had not yet read the latest marks.

A host that died after its verdict, before it told anybody, also left every later replacement with a generation that was taken. The one that finds this now tells the others.

## Measured
`zone-and-brownout` has a floor of 176.9 s. Each row is one run, on a host of 32 cores at a load of 90 to 230, and the two did not lose the same zone.

| | time | of the floor | longest stall | keys a second, in the last 6 s of the cut |
|---|---|---|---|---|
| zones and [repeats](slow-store.md) | 224.0 s | 1.27 | 1.0 s | 5,700 |
| and a placer that reaches no leader for 2 s sends its machines away | 213.3 s | 1.21 | 2.6 s | 9,400 |

A later run, with every fix, took 208.7 s, or 1.18 times the floor, and its longest stall was 1.2 s.

The second row was not foreseen. A placer in a zone that is cut off still hears its own zone's ledgers, so it counted as serving, and kept a third of the fleet idle.

With two of six ledgers frozen under load, the two commands took 24 s, and the cluster was whole 9 s after the new hosts started. Thawed, both old hosts exited.

## Where jobs and leads go
Only the shard with the fewest groups was tried. The directory's leader now weighs all, and names its choice in the command: nine ledgers admit six jobs where they admitted two.
A shard is healthy if it has polled within 2 s. Leads move only for a gain of a fifth, since each handover gives owners one more saved allowance. That weighs live groups, held jobs' too, and its gain was not measured.
