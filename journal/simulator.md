# The seeded simulator

## The problem
The pieces each had seeded tests: replication with a counter as its machine, a shard with no replication, the directory
alone. The promises that are easiest to break lie between them. A merge crosses two Raft groups and a feed before it is
acknowledged, and a key crosses a commit. Drills cover those on real processes, but take seconds for one schedule and
cannot replay it.

## What it is
`internal/lab/sim` runs a directory and 2 or 3 shards on 3 or 5 replicas (a quarter of the time with a spare node, so members
change), with 1 to 5 jobs, their customers, a fleet and an operator, in one goroutine. A storm of 8 to 24 simulated
seconds is followed by a calm, in which every job must end.

```
go test ./internal/lab/sim                        # 32 seeds, exact replay, nine planted bugs
go run ./cmd/capline-sim -seeds 10000
go run ./cmd/capline-sim -seed 4711 -narrate
```

The test took 8.8 s on two cores with a warm build cache. A seed costs 0.15 to 0.2 s of CPU. The host was busy throughout.

## Decisions
**Stand-ins, not goroutines.** The gate, control and the agent are goroutines, timers and sockets, whose order a seed
cannot fix. About 600 lines stand in for them and call the same pure code in the same order. The price is that a mistake
made only in those packages is invisible here. Heartbeats, the blob store, backups, deletion and changes of layout are left out.

**The checks use only what crossed the network.** Each copy of a request is stamped when it is sent, and each reply when it
leaves a ledger, even if it is then lost. A reply is judged by the merges, bans and reads that were confirmed before
its request was sent. That makes "nothing after an acknowledgement" exact, with no allowance for timing.

**The shards' clock runs up to 8 times fast.** `lost_after` is 120 s and a bench up to 256 s, while nearly all of a run's
cost is replication, which follows the network's clock. No promise may depend on a clock, so the rate is just one more fault.

**Machines ask only when the bulletin gives cause.** Polling would have been simpler, and would have hidden finding 3.

**Bugs are planted with `go build -overlay`.** The test patches copies of the real source into one binary, so the product
has no switch for them. If the patched line moves, the test says so.

**One thing had to be made deterministic.** The wrapped job secret has a random nonce and goes into the log, so the
simulator wraps it with a nonce from the seed.

## Planted bugs
The test demands that each is caught, that the seed alone gives the same words again, and that it passes without the bug.

| bug | first seed | caught as |
|---|---|---|
| release before commit (the right answer, early) | 1 | keys that the exposures do not show |
| a skipped fsync | 1 | a committed command was lost |
| an old disk that votes | 6 | a committed command was lost |
| a refund on time-out | 1 | keys that the exposures do not show |
| a merge acknowledged early | 1 | an owner's union is more than the largest exposure shown |
| a revocation acknowledged early | 7 | keys after the acknowledgement |
| a read from any replica | 1 | a job went backwards |
| a result accepted unchecked | 1 | only one owner sent those bytes |
| a lost attempt never dealt again | 1 | no progress |

Of 200 seeds, 23 caught the early release and 166 the skipped fsync. Of the first 151, 16 caught the old disk.
The replicas' own comparison sees a lost command before any user can, so those two never reach the checks of promises.

The first plant for the fsync was wrong: it also skipped a later line, and was "caught" in 0.7 s with no fault at all.
With the old disk planted, one seed never ended, because a leader and a forgetful follower traded messages without
end. A run now fails at 200,000 events in a simulated second.

## What it found
No seed broke the cap, one result, independence or the audit. Every finding was about progress, and all four were in
the shard. The first 3,200 seeds found nothing. The findings came after jobs whose function fails on some groups, and fleets
that mostly leave for good, were added.

1. **Failing tasks crawled** (12 of 2,000 seeds). A troubled card was kept for proven machines, but at the end of such a job
   every machine has a strike. So each of up to 24 readers waited out the whole delay, and jobs of 7 to 58 groups were
   still running after half an hour. Now the card is kept only if a proven machine could take it.
2. **A recheck waited for ever** (2 of 10,000). A third reader's hand closed after the result was accepted, which left its
   attempt "holding" with no deadline. A later merge reopened the task, which counted on that attempt. Such attempts now become overdue.
3. **A spent owner was never woken** (6 of 10,000). Its machine was told that the owner was spent, and then another of its machines
   lost an attempt, which it may retake free. The job counted on that, so it showed "running" and asked for nobody.
   The shard now wakes spent owners when a running job's cards lie undealt.
4. **One job's broken function benched the fleet for the others** (1 of 10,000), which were then held as if owners were missing.
   Machines are now benched by their rate of faults, and not for a job's own failures.

Each has a test in `internal/migrate/shard`, in `failing_test.go` or `stall_test.go`.

### A fix that was worse
The first answer to findings 1 and 4 was not to strike a machine for a task that had failed for another owner too. It passed
every test. It was then run with 8 sound owners and 40 broken ones, 400 seeds each:

| rule | broken from the start | worked, then broke |
|---|---|---|
| strike every failure | 0 | 0 |
| excuse a task that failed elsewhere | 6 | not run |
| the same, only for machines that have worked | 0 | 396 |
| strike every failure, and wait only if a proven machine could take the card | 0 | 0 |

The figures are runs in which a sound task was given up. Excused machines stay proven, so their failures count against the task.
It did not even cure the crawl: 11 of 2,000 seeds still failed. The second column is now a test.

### Wrong checks
Three alarms were the simulator's own. A read that was sent before a merge was held to it. A stall of the feed outlasted the
start of the calm. And "so many more owners would be enough" was demanded of fleets with owners who were counted as seen but had no machine left,
or who left after the job had asked.

Two of those repairs went too far. Stalls now run their course, and the customer waits them out. The demand is dropped only when an owner
on whom the estimate counted is away, not when any is. One seed in 3,000 then failed, and the fault was the estimate's: it left out the attempts
that departed owners still held.

## The long runs
Seeds 1 to 10,000, three times:

| code | failed | of which |
|---|---|---|
| `91face7`, after finding 1 | 11 | findings 2 (2), 3 (6) and 4 (1), and wrong checks (2) |
| `7f1bed4` | 2 | finding 4, and a wrong check |
| `0458dd9` | 0 | |

The last took 6.5 minutes on 5 cores, and covered 79 simulated hours:

| | times |
|---|---|
| jobs finished, cancelled | 28,114; 3,329 |
| tasks whose keys were released, resends included | 3,288,830 |
| customers' reads, audits | 656,934; 160,350 |
| merges acknowledged, overruns, disputes | 48,048; 42,334; 4,855 |
| revocations and suspensions acknowledged | 20,369 |
| kills, power cuts, pauses, partitions | 74,232; 141,425; 23,804; 53,190 |
| disks emptied, of which rolled back | 26,435; 7,494 |
| bits flipped, disk faults set | 60,631; 26,175 |
| machines cloned, rebooted, paused | 39,126; 78,344; 117,000 |

Splitting a combine is the thinnest path, reached in 131 seeds. Jobs have at most 119 groups, so nothing here speaks of scale.

## Twenty thousand seeds of edition 3
Three failed, all on progress, and each was the system's fault.

- **A job held for good (seed 1870), a defect of the second release too.** Owners whom an earlier job had made suspect did not count towards a lift. Only work clears a name,
  and at half the cap they had one hand each. With 10 of 22 owners mended, a job of 13 groups was still held after 15 minutes. Once the others can do no more, the lift now counts on every owner online.
  The price: if those ten are still broken, the job is held anyway, and each has read the cap and not half of it.
- **Poison tasks that took over half an hour (seeds 8560 and 12031).** Nearly every guest had had its tries at the last cards, so invitations passed slowly from one to the next.
  With 16 cards or fewer, lots now prefer owners who can draw. That saves a tenth in ordinary fleets, which is why [it had been dropped](idle-machines.md).

Inviting *only* those was wrong. With nobody to invite the deck opened at once, to broken machines, and a sound combine was given up in 82 of 400 seeds of an existing test, against none.

The new lots also moved a seed of the test of tiny jobs and liars past its 75 s. Over 2,000 seeds, 44 were past it. In that one a combine with two liars
was given the 32 s respite that an earlier group had earned. Cards that go into an empty deck now start afresh, and 21 are past it: those wait for guests who are busy.
