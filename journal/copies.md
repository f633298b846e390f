# Lateness makes little work

## The problem
When servers were slow every attempt was late. The release copied them all, as far as the budget went, and widened windows because few cards were drawn. Both spend what cannot be refunded,
and a wider window also doubles an owner's chance of a chosen group. With bids, clean runs read up to 4.029 times a group, nearly all of the excess in copies of combines.

## The choice
[The manual](../docs/scheduling.md#late-and-lost-attempts) has the rules. The time that input waits at a placer does not count, and copies are limited by the kind of evidence.
A window widens by the state of the owners' allowances, and a stall is judged by who is reachable. So neither depends on which bids a placer offers.

## Budgets that were tried
In the policy's model, input waits 40 s from when a quarter of the fresh cards are left. In `everyone-slips` a twentieth of all attempts are kept for good, and the job must end in 20 s.

| budget for copies | reads a group if placers tell of the wait, and if they hide it | `everyone-slips` | |
|---|---|---|---|
| one, of a fiftieth of the groups, and each copy that decides its task repaid twice | 4.004, 4.052 | 17 to 19 s | a real fleet read 4.034 with no fault at all, since copies of slow machines' tasks do decide them |
| one, of a hundredth, repaid only for abandoned attempts | | over 23 s | slow copies used it up, and it grew again from nothing |
| one for each kind, and the second repaid twice | | 22 s | |
| the same, repaid four times | 4.005, 4.140 | 17 s | |
| **repaid twice, and a machine's own word needs no budget** | 4.005, 4.045 | 18 s | `real-fleet` read 4.009 |

In the simulator's overloads, where machines' letters are delayed too, silence looked like abandonment, the copies decided their tasks, and the budget grew: 657 groups were dealt for 600.
So no attempt counts as abandoned while placers say that input waits.

## What did not help the end of a job
| | time over the floor in the model, by seed | reads |
|---|---|---|
| copying a slow combine at any time near the end | 1.156, 1.144, 1.184 | 4.003 |
| **only once the groups are done** | 1.158, 1.149, 1.171 | 4.001 |
| late after two thirds of a long task | 1.169, 1.149, 1.165 | 4.008 |

## What failed
A hundredth of a small job is one copy. When that went to a machine that also kept its tasks, nothing was repaid, and the job waited for twice the function's time limit.
The budget for abandoned attempts now starts 16 reads higher.
