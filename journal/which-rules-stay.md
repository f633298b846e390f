# Which rules of scheduling stay

*This still holds.*

[The account](spare-reads.md) came with more rules than it replaced. A rule is to stay only if removing it costs 5% on generated fleets, or fails a test of liars or of progress.
Times are from the drills' model, in floors, unless they say otherwise.

## The method

Any change moves one seed by up to 0.3 floors, so ten seeds cannot show 5%, and a play takes 10 s. So 33 rules each got a switch, and each of 400 plays had every switch off with a chance of 0.35.
A least-squares fit then gave each rule's cost, to within 3.7% in `cards`, 3.5% in `churn`, 1.3% in `tight` and 5.1% in `bursts` (one standard error).
The policy's tests ran with 26 rules off at once, and each test that failed was bisected.

That picks candidates, and no more. With 16 rules off, none of which failed a test or cost two standard errors of time, `cards` went from 1.30 to 1.75. Each removal was therefore played again as a set.

## What went

| removed | by itself |
|---|---|
| a large job goes first too, while its customer is behind | Two large customers took the fleet in turns, so a job's rate swung, and it let in slow machines as if it would last. Reads in `bursts` 2, 7, 9 and 10 fell from 4.26 to 4.22 |
| a copy's time includes the latest lots' wait for a core | `churn` is 8% sooner without |
| no early haste where machines often leave | `churn` is 7% sooner without, by a switch that also covered combines |
| a small job pays more for a copy | `tight` is 1.5% later, and reads 0.03 less |
| copies that are not the worst wait for twice their reads in the account | `cards` is 6% sooner without, which is within the noise |
| a lot whose owners have all gone is drawn again at once | `tight` 201 to 240 take 1.302 without, and 1.306 with. The 3.5% that it had shown on other seeds did not recur |

## What stays, and why

| rule | without it |
|---|---|
| slowness from unfinished tasks | `cards` 9% later, `bursts` 15% |
| room that is kept for the end | `cards` 11% later |
| several tries for a far quicker machine | 1.46 on six seeds of `cards`, against 1.35 |
| an attempt to spare for the last groups | `churn` 6% later |
| a new job claims more machines | `bursts` 9% later, with 0.05 more reads |
| quick owners are called last for combines | `cards` 7% later |
| an overdue attempt's machine is summoned | trials 11% later |
| no more copies at once than quick owners can take | 0.06 more reads in `bursts` |
| a machine with no pace is called late | trials' ninth decile is 18 s for 15, in sets that lacked it |
| a stuck machine gets no further card | Nothing alone. With the last five above gone too, the fleet in which every machine slips fails its test |
| a combine is not copied while it holds nothing up; a copy that decides is repaid; reads are kept for losses; a rise waits for the last groups; a sleeper is waited for; a lot counts a machine's queue; a starved job draws again freely; the narrower margin for slow machines at the end; owners who failed try again; nothing else is held beside a little job | each fails a test |

**These stay though they meet neither condition.** A lot leaves out owners who need their room, and waits for a quicker machine: [each gains 1% in `real-fleet`](policy-rules.md), which is only level with the release.
A lot waits for an owner who is answering, a disowned task puts its machine last, little is held ahead on a tight budget, and an owner tries again first where no reads are spare. Those guard the audit, false claims and the merge margin, which the model does not play.
An owner's other machines take over for free, and a restart is waited for, which save reads in `tight`: 0.03 and 0.01 a group. Allowances come in lumps, which saves requests.

So **the aim of fewer rules is missed**. `docs/scheduling.md` has 45 rules that begin in bold, where `525c1981` had 39, and the policy has about 590 lines more. Shares, calling off and quiet are new features among those.
`relief.go` has no quota left. It has the order in which a late attempt is called back, handed on or copied, and `account.go` has the price.

## Seeds that nobody had tuned to

`cards` 201 to 208 took 1.44, where 1 to 10 took 1.27. Where the limit binds the GPUs hardest, one wave of copies spent their kept reads, and some hundred groups then stayed on processors for 100 s.

| `cards` 201, 204, 205, 208 and 8 | floors |
|---|---|
| before | 1.52 |
| the quickest owners' last reads go to the last 256 groups, and not 32 | 1.43 |
| owners keep a tenth of their limit, and not a sixteenth | 1.42 |
| both, which is kept. It costs about 0.02 reads a group | 1.36 |

**`cards` 216 still takes 2.88**, and took 2.71 before. Its small jobs have a limit of 3, of which a tenth is nothing. To round that up for three owners in ten gave 2.63, and no gain elsewhere, so it was not kept.
`tight` 2 took 2.51 to 2.83 in every variant. Nearly every owner [must come by](spare-reads.md#why-tight-jobs-crawl).

Seeds 9001 to 9010 were played once, on the final policy.

| floors: mean, worst; reads a group | | with `-faults` | goal |
|---|---|---|---|
| cards | 1.30, **1.77**; 4.13 | 1.32, **1.95**; 4.14 | 1.4, 1.7; 4.25 |
| churn | 1.56, 1.92; 4.24 | 1.57, 1.86; 4.26 | 1.8, 2.3; 4.55 |
| tight | 1.33, 2.42; 4.09 | 1.32, 1.97; 4.09 | 1.6, 2.5; 4.3 |
| bursts | 1.18, 1.36; 4.13 | 1.20, 1.36; 4.13 | 1.3, 1.7; 4.2 |
| a trial's median and ninth decile, s | 12.2, 19.5 | 13.3, 21.0 | 15, 30 |

## The account by itself

| floors; reads a group | `cards` 1 to 3 | `churn` 3 to 5 | `tight` 3 to 8 | `bursts` 1, 2, 4 |
|---|---|---|---|---|
| with it | 1.25; 4.19 | 1.59; 4.36 | 1.34; 4.14 | 1.22; 4.23 |
| no price: any attempt that a copy would beat is copied, while reads last | 1.30; 4.32 | 1.63; 4.43 | 1.32; 4.14 | 1.18; 4.29 |
| it buys nothing: only lost and abandoned attempts are copied | 2.96; 4.09 | 1.81; 4.32 | 1.49; 4.12 | 5.59; 4.12 |

So its copies save the time, and its price saves up to an eighth of a read a group. It was not played against the quotas that it replaced, with all else the same.

## What failed

| tried | what came of it |
|---|---|
| to believe that a job may speed up sixteenfold as others end, and not fourfold | `bursts` 7 took 1.71 for 1.34 |
| to weigh down only the little jobs of a customer who is ahead | `bursts` 9 took 1.54 for 1.20 |
