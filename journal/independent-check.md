# A check of clients' histories, written from the manuals

*A record of what was found at the commits that it names.*

## The problem

The drills' checks and the simulator grew up beside the code, so they can share its misreadings. `internal/lab/independent` is written
apart from the product, from the design and the manuals, without reading `internal/lab/drill/check` or `internal/lab/sim`.
It uses the product's clients and message formats, and has its own recorder, faults and rules.

```sh
go test -count=1 ./internal/lab/independent                                                  # 3 minutes on a busy host
go test -count=1 ./internal/lab/independent -v -timeout 0 -parallel 4 -seed 1 -rounds 8      # 2 to 4 minutes a round
go test -count=1 ./internal/lab/independent -v -timeout 0 -parallel 4 -large -s3 -from /path/to/release
```

`-large` adds the tests that take minutes, `-s3` those that need SeaweedFS, and `-from` the upgrade.
A seed fixes the faults, the fleet and the jobs. It cannot fix how real processes interleave.

## One round

A round runs a cluster of 3 replicas and one of 5, each with 3 placers, 173 owners and about 450 machines. A quarter of the machines have four cores.

| who | does |
|---|---|
| real agents | work honestly, lose replies, replay through other placers, reboot, run as clones, lie in step with their owner's other machines, or crash |
| grabbers | have a placer's certificate, skip the line, and put every number to every ledger, deposed ones too. They never work, ignore a revocation, and name as missed both their own tasks and others |
| customers | keep six jobs open, on default, strict, lifted and impossible terms. They submit again, rerun, audit against earlier checkpoints, resume, and cancel during the partition |
| a reader at each placer | reads status, results and charges of live and archived jobs |
| the operator | merges owners in chains, suspends and revokes |

The faults come in a random order, each with a placer dead or frozen:

- A minority of ledgers is killed, frozen, or cut off one way or both. Shards are cut off from the directory.
- An old disk, and an empty one, is left alone with the replicas that lag.
- Everything is killed, and a minority comes back old or empty.
- Every ledger is killed, and a bare majority must serve while the rest are gone.
- Every ledger goes back to the start of the storm, and then by about a second. Customers must be told, and only a majority gets its true disks back.
- The blob store's folder is taken away, and a minority restarts meanwhile.

## The promises, and their checks

One operation is held to another only if it was sent after the other was answered. Each check must also catch forgeries of the
record that has just passed (`doctor_test.go`), on every run.

| check | the manuals say |
|---|---|
| cap | No owner gets keys to more groups than the limit: half the cap, the cap after a lift, or cap/k. Every key of every run counts. |
| cap after a merge | Exposure is the union. An owner over the cap gets no key, not even a resend. |
| charged first | A key leaves only after its charge is durable, and nothing is refunded. |
| limit stays | No fault moves the limit of a job that has enough owners, nor a margin that the customer states. No limit falls below its start. |
| uploaded first | Only uploaded groups are dealt, and at most the cap's share of those. |
| overrun reported | The job waits for the customer and names the groups. Ended jobs report it too. |
| a key a group | No key opens another group, and a combiner gets result keys only. |
| repeats are free | A number draws once. A spent one lists what the machine holds. |
| bids draw their room | However often a shard is shown a bid, and whatever is said to be used up, it deals at most what the bid asked for and one more. A letter draws once, and only with its own bid. No machine holds over 128. |
| numbers stay spent | Under any later leader a bid draws only on unspent numbers, so a newer letter voids it. |
| only missed keys | A list has the keys that the machine names, if it holds those tasks, and otherwise at most what a repeated bid had room to draw. |
| cards have causes | The audit counts every card that machines got beyond a group's fresh ones, and has repeated its lot. |
| no text twice | A job with a known document is refused: after the end, a deletion or a restore, and when two colleagues race. |
| hoarders get few | A machine with no confirmed result holds at most 16 tasks. |
| barred, ended | No key follows an acknowledged suspension, revocation or cancel. An ended job stays ended. |
| silent in the dark | While the store is away, or all ledgers are rolled back, no key, acknowledgement, status or result leaves. |
| one result, results stay | Every read gives the same bytes, and what was shown never vanishes. |
| reports count | An acknowledged report survives, late or not. |
| right answers | Results and the summary equal a local run's. No sound task is given up. |
| failures are named | Each document's row has its own label or failure. A group with a failure is in no combine. |
| agreement first | Nothing is shown before enough different owners have sent those bytes, and one more for a failure. |
| independence, combiners are new | Combiners have not read their groups. Independence lost to a merge is made good before the job finishes, or reported if it had ended. |
| lengths are blind | The length of a result, and of the request around it, follows from its count of documents. |
| one budget, status only gains | A repeated submit is the same job. Nothing raises its cap or forgets its progress. |
| held unread | With too few owners nothing is dealt, and the hold gives the number. |
| sound work goes on | A few liars or broken machines never get a sound job held as failing, or its tasks parked. |
| progress | Jobs finish after healing, and are archived. Their keys leave the store within a minute. |
| audit | It never fails on an honest cluster, and is `qualified` exactly when the status admits a reason. |
| customers' privacy | Another customer cannot see or cancel the job. The operator gets no results or transcript. |

A result is written once, so "one result" and "results stay" amount to linearizability, and porcupine's search was not needed.

It does not check: that draws are unpredictable, whom a lot names beyond the audit's word, a bid's age, functions' data, disputes, changes of membership, quotas, `rerun --failed`, a ledger's wrong clock, a placer's first 5 s, or speed.
It does not check how far a limit rises, only that it stays within the cap. No scene lasts the hour after which one rises for want of owners, or makes owners desert a job; the policy's tests do both.
Nor does it check the rules of credit, rounds and pings, or the budgets for copies, except by what an overload wastes. It rolls back disks, and not running machines.
It sees that a job's key is gone, and not that old backups or recordings no longer open. SIGKILL keeps unsynced writes, so it cannot see a missing fsync.

## Scenes that a storm does not reach

Each is held to all the checks too.

| scene | what else must hold |
|---|---|
| a restore | After a backup, two jobs finish, one of those and an older one are deleted, and the operator merges, bars and reissues. Every ledger is lost as the last decision is acknowledged. The later job is whole, the deleted ones stay gone, and two that were cut short deal nothing more and cannot be rerun |
| three backups of a busy job of 50,000 groups | Each restores with all that was answered before it |
| an upload that breaks off | It is dealt as far as it came, says so after all ledgers have crashed, and finishes when resumed |
| documents that crash a real module | Each fails alone, and is shown to at most 4 owners |
| hawked bids | Machines whose placer shows each small bid to every shard at every ledger: old ones too, with any count used up, and with any of their letters. Colleagues race to submit. All of a round's faults, a merge and a suspension come meanwhile |
| an overload | Placers, or ledgers, have one core each for 4 ms in every 100, until a placer says that it is crowded. Then a placer dies, a ledger dies and one is cut off. At most 4.1 reads a group are charged, and 1.05 keys sent a task |
| reruns | They go on through crashes, a merge and a deleted run, until one is held unread |
| one long task on a machine of four cores | The others are reported one by one, and it is neither lost nor run again when every server crashes |
| most of the fleet away for 160 s (`-large`) | The limit stays, though the owners who are left could finish at the cap |
| snapshots of three large jobs (`-large`) | Every ledger comes back from its own snapshot, and then from another's, and each job moves on after both. A round's faults follow |
| the upgrade (`-from`) | The released binary founds the cluster, submits, works, and merges, suspends and revokes owners. All stop in the middle of the job, and start on this release. Only the ledgers' word shows what the released workers were given |
| shared caches (`-s3`) | A storm; keepers that stop, freeze, lag, babble or forge; each pack read once; a slow store; uploads over thin links |

`crook_test.go` is a dishonest placer on real ledgers, and the only one that the machines and the customer know. An owner with 40
machines hands it every key and reports the result of a forged input. It relabels, alters, redirects and replays requests, offers old bids and pairs letters with the wrong ones,
swaps and alters replies, calls and inputs, keeps deals back and replays them, fakes refusals, acknowledgements and departures, and seals false input under a group's true key with the true stamp.
In one run honest machines computed the forged result 229 times, and none was accepted. Each owner's charge equalled the keys in its
own machines' replies, and no key, token or document was in anything that the placer saw.

## The last full run

Commit `77d029c` ran everything with `-large -s3 -from` on seed 301, upgrading from `59ac79b`. It ran once, as two processes with `-parallel 4`, in 9 minutes.
They had 12 cores of a shared host of 32, whose load average reached about 230. **No test failed or was skipped, and no promise was broken.**

| judged | count |
|---|---|
| histories, and their jobs | 39, 266 |
| replies with keys, and keys asked for by name | 520,470, 82,636 |
| reports, reads and audits | 1,417,869, 4,651, 1,533 |
| merges, overruns, and rollbacks or outages of the store | 101, 231, 19 |
| owners who stood exactly at the limit | 8,664 |

The two overloads took 4.000 and 4.002 reads a group, and 1.000 keys a task.
`23c00a0`, whose product differs only in the rule for stalls, passed everything on seed 201, and the storms, hawked bids, overloads and restore on seeds 202 to 209: 87 histories in all.

One failure of another test has no known cause: [the restart on `84cb0bb`'s data](#tests-that-failed-on-a-busy-host).

### The limit of a stalled job

No scene lasts an hour, so these ran in the models of the policy and of the placer's book. The cap held in each.

| case | at `c0f3cd4` | at `23c00a0` | at `77d029c` |
|---|---|---|---|
| a job with too few owners is resumed, and 4,000 more enroll | an owner read 50 groups, where 25 would do | 25 | 25 |
| the fleet is busy with tasks of four minutes | held, and a resume doubled the limit | not held | not held |
| for two hours only a third of the owners' bids are offered, and input waits 2 s | the limit rose from 42 to 66 | it stays | not held, in a run of 30 minutes |
| the same, and input waits 0.7 or 1.4 s | not run | it rose from 42 to 66 | held, and it stays at 42 |
| 70 of 150 owners are away for two hours, and the rest cannot finish at any limit | the limit stayed at 60 | it rose to the cap of 84 | held, and it stays at 60 |
| 50 machines join an overload of 20 minutes, on six shards | no bid of theirs was offered | all are | not run |
| the same on one shard | none | none, as before there were two lines of bids | not run |

`77d029c` closes both ways in which the limit rose for nothing. In 24 more runs, on fleets of 106 to 363 owners, the placers chose bids for up to 150 minutes:
a fixed two thirds or nine tenths, one more owner every 20 s, or a seventh in turn. The limit stayed at 42 in each, and each job finished, at the latest within 30 s of all bids being offered.

What remains:

- **A mild overload can hold a tight job.** Credit keeps input's wait at 0.4 to 0.8 s in the book's model, and the policy takes the placers for crowded only over 1.5 s.
  The status then says that owners take no work, and suggests `resume`, which can raise the limit for good. That has not been tried on real processes.
- **The hour is a sum, and need not be one stretch.** After 50 minutes with no taker, and three hours in which reachable owners left the work, 10 more minutes raised the limit from 42 to 67.

`9a8d8f1` only refuses bids and shortens rests, so it cannot widen a limit or an allowance.

## What it found when bids replaced wakes

Ported line by line, the check passed and had gone blind in two places. It told draws apart by the reply's number, which a bid that draws twice
changes. And the dishonest placer never sent a bid with its letter, so it hardly touched a reply that acknowledged results. Turns are now recorded whole.

| bug planted in the real servers | the dishonest placer | hawked bids |
|---|---|---|
| a deal spends one number, however large | passed | caught |
| a bid is fresh while its last number is | passed | caught |
| a letter draws with any bid of its machine | caught | not run |

Real agents with tiny tasks bid for 32 and are dealt a few, so only small bids test the bound.

Storms of seeds 1 to 5 on both sizes of cluster, the storm on S3, the large snapshots and the upgrade from `59ac79b` ran at load averages of 50 to 500. **No promise was broken,** though some jobs were too slow, as below.
Overloads of seeds 1 to 5, with either role starved, took 4.000 to 4.019 reads a group and at most 1.001 keys a task.

| fault | now |
|---|---|
| A repeated letter was sent one key that it could not have missed | it gets none |
| A job that waited for its last combine forecast 10³⁷ seconds, since its rates fade to nothing | one core's time bounds it |
| The manual said that a shard refuses any bid over 20 minutes old. A ledger that has just begun to deal has no date to compare | the manual says so |
| Among grabbers, a job of 500 groups took over a minute, where it took 21 to 25 s before copies had small budgets. One large job waited over two minutes for one combine, and its run timed out | A grabber with 24 machines took each task over on one after another, and every handover started its clocks again. The last combines of a large run were seen to go round so. [An attempt now changes machines once](copies.md#an-attempt-changes-machines-for-one-tasks-time). All eleven scenes with bad keepers keep their minute, where four missed it |
| A rerun was shown as running with an overrun, in the moment before it inherited the charges and was held | it is shown as held |
| In a simulated overload a job of 30 groups is dealt up to 77 times, where 60 would do: seed 567, in 7 runs of 150 | [A placer tells of the time for which it had no ledger](simulator.md#ten-thousand-seeds-with-restores-and-overloads). That seed now passes 150 runs of 150 |

Three guesses were wrong. The slow ends were first put down to the hawkers, who were then in every storm; they stayed when the hawkers had left. And a repeated request makes the policy
forget that a machine said it had no work, but mending that gained nothing, in the model or on real processes. In over 95% of looks at a late attempt the shard was crowded, but that was the lesser cause.
The check itself was wrong once: a letter that reports on forged input spends no number.

## What it found in the kernel's first release

| fault | seen as | cause | now |
|---|---|---|---|
| a job stood still for good after a few failovers | 2 of 2 storms: 176 of 200 groups, waiting for 207 tasks, with 2,232 spare reads | A new leader waited for every machine that had taken a task over, up to 17 of one owner. Writing those off used up the task's copies | it waits for one holder an owner |
| a held job was shown as running | 2 of 2 storms | A new leader answered before it had heard from the directory | the read waits for that |
| a machine refused a group's true record for two minutes | the dishonest placer's job was unfinished after 90 s | The agent kept the size of a forged record, and took any other size for a lie | it forgets the size |
| a broken upload was blamed on slow machines | with one hoarder in the fleet | The status named the upload only when no task was out | it does when only late ones are |

After those fixes, seeds 3 to 8 ran on a host with a load average of 70 to 350: 12 clusters, 129 jobs, 161,949 replies with keys, 267,549 reports,
7,410 reads, 1,222 audits, 84 merges, 194 overruns and 36 rollbacks or outages of the store. Owners stood exactly at the limit 6,266 times.
**No promise was broken.** Each scene passed too, though the large snapshots and the storm on S3 ran only with 3 replicas.

Two things cost only time. Faults and grabbers together often keep a job of 500 groups open for over 30 s, with 95% of it accepted.
An upload that breaks off before a window has arrived deals nothing: 985 of 4,000 groups lay untouched for 60 s.

Bugs planted in the real servers, one run each:

| bug | caught by |
|---|---|
| the mark is read as empty | a majority did not restart alone; after a rollback nobody was told, and acknowledged jobs vanished |
| inputs' stamps are not checked | the dishonest placer passed a forged result |

## What it found in release `84cb0bb`

Seeds 1 to 18 broke no promise, in 36 clusters with 583 jobs and 1,248,131 reports. Eight bugs planted in the servers were all caught. Other runs found these, since mended:

- A cancel made machines blame their placer.
- `go test` repeated a cached pass over a broken ledger, since it cannot see what a child `go build` reads. `clustertest.Binary` now opens the sources' folders.
- [Quick liars](quick-liars.md) who were a job's only readers passed for its fleet.
- A keeper that only shook hands, or never lent, stopped work for up to 30 s at a time.

The check itself was wrong twice. It held each enrollment to the limit even after a merge, though the promise is about owners. And it missed a
directory that acknowledges too early, because shards hear within milliseconds: hence the fault that cuts shards off from the directory alone.

## Faults that users of other schedulers have met

Mishaps are cases of `TestMishapsOfVolunteers`, in `internal/lab/independent`.

| seen in | scenario | test |
|---|---|---|
| BOINC 3061 | every grant reply is lost | "repeats are free"; the kernel's script `turns.txt` |
| BOINC 4117 | a machine asks in a tight loop | "hoarders get few" |
| BOINC 1005, 2138 | the first result is wrong, or the checker late | "agreement first"; `policy.TestWorkThatLeftWithItsMachineIsCopiedFromSpareBudget` |
| BOINC 566 | a machine's clock jumps | `pki.TestAMachineWhoseClockIsWrongStillConnectsButAServerDoesNot`. No test moves a running agent's clock; it reads only the monotonic one |
| BOINC 1700 | power is cut during an upload | mishap: a power cut before, halfway through and just after sending a report |
| Folding@home bastet 216 | a state folder is cloned | mishap: a cloned machine |
| Folding@home bastet 290 | a reboot with work in hand | `agent.TestARestartResumesWhatWasHeldWithoutDrawing`, and the power cut above |
| Folding@home issues 511 | the server is down for a minute | `agent.TestAfterALongOutageMachinesReconnectSoonAndNotTogether`, and each round's restart of everything |
| Bacalhau 4032 | the task always fails | `policy.TestATaskWithNoVerdictIsParkedUntilTheCustomerDecides`, `policy.TestABrokenFunctionIsHeldBeforeItBurnsTheBudget` |
| Bacalhau 4197 | a crash just after the last result | mishap: every server is killed at the last acknowledgement, and no machine returns |
| Bacalhau 3861 | a cancel during a partition | mishap: machines cut off from a cancel, and each round's partition |
| Golem yapapi 112, 456 | the last task's machine is silent; one fails everything | `policy.TestASoundJobFinishesAmongBadMachines`, `policy.TestABadMachineGetsLittleAndEarnsItsWayBack` |

## Tests that were replaced with the state machine

Each was compared with what it replaced. These were less strict, and have been tightened:

| test | what had been lost |
|---|---|
| the gate's screening of reports | Four of five kinds of junk, results of the largest size, copies that race, and honest reports after a resend or a new leader. All are back, with true witnesses too. A gate that logs any group's report fails them |
| a job whose results would fill the ledgers | No machine sent an oversized result any more. Four of 16 owners now do |
| a majority of empty disks, before the first mark | The restart that must not make an emptied disk look sound |
| presence | The test was given a second owner so as to avoid the rule on outages, which then had no test |

These are looser on purpose:

| test | why that is right |
|---|---|
| the bug `OldDiskVotes` also hides the mark | The mark alone stops it, and the bug is there to show that the simulator can see a loss |
| a resumed machine counts as harmed until it has caught up | It limits only the new fault. The older faults are counted as before |
| `capline given` may list a tenth more groups than workers logged | A key may be on its way when a run ends. No uncharged read is allowed, and the dishonest placer's test holds charges equal to keys |
| a repaired pack need not be cached again at the first sweep | Ranged reads must first pay for it. That damage is never served is checked as before |
| a keeper with no room now lends from the store | The test demands that, no whole pack, and a read for each reader |

The race of conditional writes caught a store that checks and then writes in 9 of 10 runs.

## Tests that were changed with bids and lots

| test | verdict |
|---|---|
| the placer's lottery | Its tests of fairness have no successor, since no promise rests on the order of bids. Two rules of rests had lost theirs, and have them again: a verdict that a new epoch overtook, and a call to an owner who is spent |
| the simulator's overload | Keys sent again are rightly counted over the whole run. The bound on each job's dealing went with that, and is back |
| keepers that are late or hang | Looser on purpose: a late keeper is waited for, so a batch may take 7 s and not 3, and one with a broken store is asked four times and not once. In return they demand that the store is left alone |
| groups that machines give back for lack of memory | Looser on purpose, at 16 readers and not 2: a machine's word may no longer narrow who else draws |
| a task whose input the store has lost | It is now kept, like one that the store refuses. Giving back is tested with a missing module |
| the drills' waits | A further card counts as a wait of zero, which lowers the percentiles. No verdict rests on them |
| the drills' and the simulator's closures | They date a key by its bid, so they miss one dealt after a suspension to a bid that stood before it. Hawked bids are dated by each offer |
| the simulator's rollback | Right: a shard that was idle since the copy has lost nothing |
| `WaitReady` | It ignores only two states that are new |
| the way back to the last release | Its new job has a margin of 1, which avoids a wait of that release's own |

The rest were ported with their limits unchanged, or became stricter.

## Tests that were changed with lots and one budget

| test | verdict |
|---|---|
| the kernel's scripts, from decks to lots | Two were weaker. `siblings.txt` had been rewritten to its new outcome, and stopped short of its claim; it again ends with a result, for no further read. And those whom a combine refuses were now merely not named, so `lots.txt` refuses an owner who is named and then merged or full. Every planted bug is still there |
| the audit's forgeries | Weaker in three ways, all mended. The rules for decks, which `59ac79b`'s transcripts need, had lost their forgeries. A finish with no combines had shrunk to one group, so a job of 200 now lacks one. The count of 18 further cards had become a count of 0 |
| the policy's delayed input | Moved from 4.0 and 4.05 to 4.02 and 4.1 after it failed. The 4.05 is back. It then failed at 4.063, and passes at 4.023 since a slow attempt's copy is no longer repaid. The 4.0 was wrong, since the fleet reads 4.003 to 4.006 with no delay. Comparing with such a run was wrong too: that is noise, and 8 seeds of 12 failed. The test now allows the manual's 4.01, and no copy at all of a task whose input is waiting. A policy that ignores the placers' word fails that with 56, and would have passed at 4.02 |
| the largest documents | Stricter, at 416 MiB, and only so does the release fail it reliably |
| `cluster status --wait 1m` | Looser, and right to wait for a handover. But it still failed wherever a busy host made a ledger slow. It now waits for exit code 0, or for slowness as the only problem, and so does the console's test |
| control's uploads that break off | As strict. Their one made-up digest only keeps `Submit` from reading past the gate, and no claim is about the budget |

## Tests that failed on a busy host

| test | cause |
|---|---|
| hawked bids, with the store away | The product: [a write made the store's folder again](blob-store.md#a-write-made-the-folder-again) |
| the console | Three by reading, and none in stress: that same write; a job that was archived late, into a folder that the test had moved; and a slow ledger where it demanded "healthy" |
| a deletion during an upload | For half an hour of commits `Submit` read every group for its digests, and waited at the test's gate. A failed submit would have hung it too. 125 runs on crowded cores passed |
| the sandbox under `-race` | A sandbox runs the test's binary, so three tests measured the detector's memory. They also read the pool without its lock, beside a timer of 30 s |
| reads under random faults | The product: [a resumed leader panicked](idle-writes.md#the-rule) at answers to reads that it had forgotten |
| `every-event` | The drill was wrong. Its gang can win both cards of a result that its merge put in doubt, and the job is then rightly held as disputed. That hold, and no other, is now allowed. Its fleet, faults and seed are the same |
| machines keep their connections | By reading: it took a first dial that a busy placer turned away for a hang-up. It now counts the end of any connection that was used |
| the restart on `84cb0bb`'s data | **Not found.** It passed 360 runs on crowded cores, and 144 on three earlier commits. Its workers ran at nice 10, and no longer do: beside 40 busy loops on two cores that took it from 135 to 160 s down to 81 to 85. It also waits, without limit, for any other run on the host that has its ports |
| `owners hints` said that there were none | The product: a new leader of the directory knows no addresses until the next heartbeats, and did not say so. It now counts the machines that it leaves out, and the test judges the first answer that leaves out none |
| a blocked folder of the store | The test: a ledger made the folder anew between two renames. Names are now exchanged in one step |
| a third party's audit | The test: it merged four owners of five, and the fifth had read every group. It now leaves out the one who read fewest |
| a store that keeps versions | The test: each new leader of the directory writes two of the register's blobs again, and its bound had no room for that. Those are now bounded by the count of leaders, and all others as before |
| a worker with few addresses | The test: it took any 17th read of 8 groups for that worker's, though a slow compile may rightly cause a copy. It now asks what that worker was given |
| a worker that can save nothing, which passed in 32 to 63 s | The product: a job's last cards were promised to an owner who had read those groups, and the one who could take them was told to rest for 30 s. Half of all jobs of 10 groups on 3 owners stalled so. With a short rest alone 4 of 60 still took over 20 s, since the first owner asked first in every round. The last cards now go only to an owner who may take one, and 180 of 180 took under 2 s. This may be what hung the restart above, whose fleet is also only just enough |

A busy host moves leads at any time. To find the tests that count on one leader, these packages were run with a patch by which each leader hands over about every 4 s.
That found the count of versions. Five more tests failed only as they should, since a leader sweeps the keys that no job owns after 5 s or more in the lead.

## Tests that were changed with missed keys and deserted jobs

| test | verdict |
|---|---|
| the simulator's overload | The old bound was wrong: it counted keys that a machine had missed, which the design lets it ask for. Its successor was weaker in two ways, both mended. A sum over runs could hide one that was far off, so each is held to 1.1 keys a grant; the worst of 374 seeds had 1.025. And a key that a machine kept missing was counted nowhere. No default seed had an overload, so two now always run |
| this check's grabbers | Unchanged, and gone blind: once a list had only the keys that are named, no dishonest machine named any. They now do, some 3,000 times in a storm. A gate that puts every key in a list fails "only missed keys", and no other check |
| the policy's delayed input | Stricter than before, at 4.01 and 4.05 for 4.02 and 4.1, and with an exact count of early copies |
| `every-event` | Looser, and right: the manual holds a job whose doubted result is disputed. Any other hold fails it. It does not show that such a dispute was the gang's |
| machines keep their connections | As strict. All 20 connections in use pass its count of writes, and it now sees the end of any of them, not only of the first |
| the checks of health | Looser only in allowing a ledger that is slow. Any further problem fails them |
| the sandbox under `-race` | As strict without the detector, which is how CI runs it |
| the register's blocked folder | Two tests also block `archives/owners/`, and so keep their claims. A new one covers an archive that is written while only the register is blocked |
| the gate's lists, the mock ledger, the audit's forgeries, the collector | Ported with their limits, or stricter |
| snapshots of large jobs | The scene was wrong. On a quiet host one job of seed 11 ended 3 s before the first snapshot, and the scene failed for having nothing to show. Each job's first group now waits until the ledgers are back. Its seeds, faults and demands are the same. A second reader found it [weaker in one way](#tests-that-were-changed-with-the-rule-for-stalls) |

A deserted job's limit had no test against outages or a stated margin. It has both now, and passed them unchanged: three hours with no placer, or with most of the fleet away, move nothing.
The policy cannot tell owners who take no work from placers that offer none of their bids. So either cause holds a job, and [neither raises its limit](#the-limit-of-a-stalled-job) unless the customer resumes it.

## Tests that were changed with the rule for stalls

| test | verdict |
|---|---|
| a job whose reachable owners mostly never work: when it is held | Right. The manual counts 120 s from the last read, so a hold within 6 minutes of the start was never promised, and one case takes 9. It now allows 130 s from the last read. It also lets up to five who work be counted among the idle, since a lot that has not named them cannot tell |
| the same: how it ends | Weaker, and mended. Left alone it had 6 hours and not 30 minutes. Resumed, it was resumed again at every hold, with no bound on its final limit, which reached the cap. Resumed at once or after an hour, it again finishes within 30 minutes of one rise, at most a tenth over the limit that is needed. Resuming at every hold is a third case. The model repeats exactly, but those bounds are not promises: with 600 idle owners, one of ten runs on five seeds took 80 minutes and reached the cap |
| a store that keeps versions | Weaker, and mended. It allowed 4 old versions under one leader, where it had allowed 2. It now waits for that leader's first writes, and allows 2, and 2 more for each new leader. It passed 52 runs at load averages over 100 |
| snapshots of large jobs | Weaker, and mended. With its first group kept back, a job that had stood still would have passed as under way. Each must now accept a further group after the restart, and another after the wipes. Two more groups are kept back for that, so it also passes with jobs of 4,000 groups, which are otherwise done by then. It does not demand that a job moves while a snapshot is being written |
| a worker with few addresses | As strict about that worker, since it asks the ledger what it was given. It no longer bounds the others' copies, which was never its claim |
| machines that have had work come first | Removed with the rule that it tested |

All other tests that changed from `7b0dc13` to `23c00a0` are as strict as before.

The three mends, in `8f0cb7b`, had a second reader. Each is stricter than what it replaced, and none failed.

| test | could it flake? |
|---|---|
| a job whose reachable owners mostly never work | No: the model has one seed and simulated time. A change to the policy's draws could break its bounds with no fault in the product |
| a store that keeps versions | No way was found. The term is read before the quota is set, so any later leader adds to the allowance. It passed 30 runs of 30 at a load average of about 200 |
| snapshots of large jobs | In principle. If only the kept groups are left, one may wait on a grabber, or behind another kept group on a machine of one core, and both waits come out of the scene's 6 minutes. With jobs of 4,000 groups, which had 2 to 6 left, all 8 waits on seeds 302 and 303 took about a second or less. At full size the scene ended within 3 minutes |

## Tests that were changed when bids stopped raising the limit

The edits in `77d029c` keep every bound, and four tests now fail the earlier code. A job whose owners leave its work must keep its limit for 65 or 120 minutes,
and then meet the same bounds after a `resume`. The hour's rise for unreachable owners is still tested, across a change of leader.

**But the suite was weaker in three ways.** Three tests reached a guard only through the rise that was removed, and passed without that guard. Each row is one bug planted in `internal/policy/stall.go`.

| planted bug | the policy's tests before | at `77d029c` |
|---|---|---|
| the hour never raises the limit, or half an hour does | not run | caught |
| the hour raises it though the reachable owners could not finish | not run | caught |
| a limit that rose because owners left the work has no floor | not run | caught |
| the hour counts while most of the fleet is away | caught | **missed** |
| a job is held though placers say that input waits 2 s | caught | **missed** |
| the limit rises though others leave the work and the rest could not finish, which now takes a `resume` | caught | **missed** |

These cases close the gaps. Each passes on `77d029c` and fails with its bug.

| fleet | demand |
|---|---|
| 135 owners work and 200 are unreachable, on 2,000 groups at a cap of 84 | the limit stays for three hours |
| `TestAnOverloadMovesNoLimit`'s, with input that waits 2 s | the job is not held in 30 minutes |
| 2 owners work and 298 are reachable and idle, on 2,000 groups at a cap of 84 | a `resume` leaves the limit as it is |
