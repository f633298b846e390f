# The seeded simulator

*This still holds.*

## The problem
The promises that are easiest to break lie between the parts. A merge crosses two Raft groups and a feed before it is
acknowledged, and a key crosses a commit and a mark. Drills cover those on real processes, but take seconds of many cores for one schedule.

The first simulator ran in one goroutine, so a seed replayed exactly. The price was about 600 lines that stood in for the gate, control
and the agent, and no placer, heartbeat or blob store. A mistake in any of those was invisible to it, and it stopped building when they changed.

## Conclusion
`internal/lab/sim` now runs the real ledger (gate, control, custody, policy, kernel, replicas and marks), placer, agent and client,
with their TLS and HTTP, on the fake clock of `testing/synctest`. Nothing stands in for product code.
[The manual](../docs/testing.md#the-simulator) has the commands and the faults.

| | one goroutine, with stand-ins | real goroutines, fake clock |
|---|---|---|
| CPU a seed | 0.15 to 0.2 s | 0.8 to 1.5 s, by the host's load, for about 25 simulated seconds |
| a seed repeats | exactly | its plan, but not its details |
| sees the gate, control, placer and agent | no | yes |
| checks | its own | the drills' checker and customer, and the audit |

The exact replay is kept where it matters most: `replicasim` runs the log's logic in one goroutine. It stays beside the replica,
because it drives `replica/internal/core`, which nothing under `internal/lab` may import.

## How far a seed repeats
It fixes the cluster, the fleet, the jobs, each fault with its victims and time, and the operator's acts. It does not fix the order of
goroutines, of maps or of a `select`, nor keys, lots and who leads. So the history that is printed is that of the run that failed, and `-runs` tries a seed many times.
Failures have come back in half of their seed's runs, and in as few as 3 of 100.

## Decisions
**A process for each seed.** A panic in any goroutine is then one more failure, package-level state cannot pass from one fake clock to the next,
and nothing has to be shut down. Each has one processor.

**A kill cuts a process off.** Goroutines cannot be killed. A dead process loses its connections, its disk and the store at one instant, and winds down unheard.

**Four seams, and no test logic.** They are a dialer (`pki.Client.Via`), a listener, an open blob store (`setup.GuardStore`) and a wrapper of the replica's folder.
`ledger.RunIn` takes all four. The disk is `replicasim`'s, which tears what was not synced.

**No mutex is held while waiting for the world.** The fake clock moves only when every goroutine waits on a channel or a timer. A wait for a mutex, or in epoll, stops it.
So the trial of the store's conditional writes takes a semaphore, the placer's poller starts with its first socket, and simulated writes never block.
A new mutex of that kind shows as a run that times out, with every stack.

**Owners come only when a status asks for them.** The customer resumes each hold, and gets as many new owners as the status says are missing.
So a hold that gives the wrong reason is a failure of progress.

**Only a minority of ledgers, fixed for the run, may lose data**, since no progress is promised otherwise. The exception is the rollback of all, which must stop the cluster.

## What it cannot see
- A paused server loses its network, store and fsyncs, but its timers run on. Clocks may be wrong, but all run at one rate. Drills freeze real processes, and `replicasim` resumes images.
- Connections have no back-pressure, and the placer reads them as it does off Linux, without epoll.
- The function is the built-in one. There are no modules, reruns, deletions or changes of layout.
- Jobs have at most 300 groups, so nothing here speaks of scale, or of a window that moves.

## Planted bugs
`go build -overlay` puts them in a test binary, so the product has no switch for them. The first seed is that of one run.

| bug | first seed | caught as |
|---|---|---|
| keys leave before their entry commits | 4 | a key that the transcript does not charge |
| a skipped fsync | 1 | no progress |
| logs that are behind the mark elect a leader | 6 | a result shown and later gone; keys after the rollback |
| a majority waits for a ledger that is gone | 1 | no progress |
| a merge is acknowledged while it is on its way | 1 | a result without two owners |
| a revocation is acknowledged while it is on its way | 1 | keys after the acknowledgement |
| retries are not charged | 1 | the audit: past the limit |
| a result is accepted unchecked | 1 | a result without two owners |
| a task that went wrong is never dealt again | 1 | no progress |

A tenth, a kernel that deals to a barred owner, was not caught in 20 seeds, because the policy offers such an owner nothing. The [hostile policy](hostile-policy.md) catches it.

## What it found
Of the first 354 seeds, two failed, and none broke the cap, one result, independence or the audit.

- **Seed 439: a shortage of owners, told as a fault of the function.** Two combines had gone to liars and broken machines, and no other owner could take them.
  They were parked, the status blamed the function and named no missing owners, and resuming did nothing. With a status that names the owners missing, 0 of 12 runs failed, against 6 of 12.
- **Seed 307 was the simulator's own mistake.** A machine enrolled after every ledger had been rolled back, and was rightly refused.

### Ten thousand seeds, with restores and overloads
No run broke the cap, one result, independence or the audit. One fault undid an archive, and the rest were waste in an overload.
Those are rare in any one seed, so the 505 seeds with an overload were run after each mend, and the runs that came nearest to a bound were read too.

| seeds | what happened | mend |
|---|---|---|
| 307, 1451, 1606 | A restore cancelled an archived job again | [An archive wins a tie](lasting.md#an-archive-against-the-backups-copy) |
| 567, 821 | Placers were so overloaded that no request was answered, so they told of no delay. When they came back, machines that were catching up seemed to have left, and up to 17 of 60 cards were copied | A placer tells of the time for which it had no ledger |
| 8122 | Combines always went first on a machine, so one job's kept another's groups waiting for 25 s, until they were copied | Nothing passes a task that has been queued for 10 s |
| 7370, 7441 | A repeated letter got the keys of a deal that had crossed its bid, or that a later bid drew | It gets only what its own bid's unused numbers drew |
| 7370 | "Still working", and any other request for the list, named the tasks that the machine had. So it got again the keys of a deal that was on its way | A machine names the keys that it misses. Getting back a lost deal takes one more round trip |

For the copies, taking back the 16 reads that a small job has for them was the other way. It was not tried: copies that decide their tasks refill that budget, and small jobs need it among hoarders.

**One check was wrong.** It allowed each run a twentieth more keys than grants, and counted those on a connection that the machine had left. In seed 8013 four machines left a placer that had no ledger,
as they should, and missed 100 keys of 1,819. One deal can be 46. That bound now holds for the sum of the runs, and a tenth for each. In each run, keys that a machine had already read may be only a hundredth, and in 505 runs they were under a thousandth.
The twentieth for each run has since [come back](bugs/ledgers/k37.md).

### Ten thousand seeds at `82c1e154`
Seeds 1 to 10,000 ran in four ranges, in 64 minutes on a busy host. 9,997 passed. None raised a false alarm of a rollback, or broke the cap, one result, independence or the audit.
The three that failed may have stopped short of later checks.

| seed | what happened | further runs that failed |
|---|---|---|
| 112, 9140 | After an overload, 991 groups were dealt where 900 would do, and 956 for 908: [queued tasks are copied as slow](bugs/scheduler/sudden-overload-makes-copies.md) | 12 of 50, and 0 of 6 |
| 7187 | A job still ran ten minutes after the storm. From the fourth minute its last 19 combines went only to two machines that fail them, about three a minute. The sound owners were full or had read them. Each failure was a new read, so the job never stood idle, and asked for no owners | 1 of 16. At `a981d6a3` none of 16, but one took nearly nine minutes |

At `a981d6a3`, which changes the policy, the first 150 of the 505 seeds with an overload ran again. Seed 112 failed as before. Seed 539 took 114 keys for 108 grants, one more than is allowed.
It did so again in 1 of 150 runs. Three machines' requests from before a 32 s outage were answered just as they got new deals, so each of six keys came twice to the same machine.
That makes no new reader, so it cannot touch the cap, which is judged first. It is not mended.

**Seed 7187 is mended.** A read by a machine in poor standing no longer ends a job's idleness, so the job is held for owners. It now ends after 206 to 301 s in 16 runs, where five took 279 to 547.
Letting resting machines answer old calls was quicker, at 70 to 199 s, and was not kept. It left fresh cards waiting, and a failure that passes would spend a tight job's reads at once, which is what rests prevent.

## What the first simulator found
This is of the state machine that is now frozen in `internal/migrate`.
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

### Its long runs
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

### Twenty thousand seeds of edition 3
Three failed, all on progress, and each was the system's fault.

- **A job held for good (seed 1870), a defect of the second release too.** Owners whom an earlier job had made suspect did not count towards a lift. Only work clears a name,
  and at half the cap they had one hand each. With 10 of 22 owners mended, a job of 13 groups was still held after 15 minutes. Once the others can do no more, the lift now counts on every owner online.
  The price: if those ten are still broken, the job is held anyway, and each has read the cap and not half of it.
- **Poison tasks that took over half an hour (seeds 8560 and 12031).** Nearly every guest had had its tries at the last cards, so invitations passed slowly from one to the next.
  With 16 cards or fewer, lots now prefer owners who can draw. That saves a tenth in ordinary fleets, which is why [it had been dropped](idle-machines.md).

Inviting *only* those was wrong. With nobody to invite the deck opened at once, to broken machines, and a sound combine was given up in 82 of 400 seeds of an existing test, against none.

The new lots also moved a seed of the test of tiny jobs and liars past its 75 s. Over 2,000 seeds, 44 were past it. In that one a combine with two liars
was given the 32 s respite that an earlier group had earned. Cards that go into an empty deck now start afresh, and 21 are past it: those wait for guests who are busy.
