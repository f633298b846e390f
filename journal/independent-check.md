# A check of clients' histories, written from the manuals

## The problem

The drills' checks and the simulator grew up beside the code, so they can share its misreadings. `internal/lab/independent` was written
apart from the product, from the design and the manuals, without reading `internal/lab/drill/check` or `internal/lab/sim`.
It uses the product's clients and message formats, and has its own recorder, faults and rules.

```sh
go test -count=1 ./internal/lab/independent                                                   # about 35 s
go test -count=1 ./internal/lab/independent -run EveryPromise -v -timeout 0 -seed 1 -rounds 18   # about 30 s a round
go test -count=1 ./internal/lab/independent -run SnapshotsOfLarge -large -v -timeout 0           # about 140 s
go test -count=1 ./internal/lab/independent -v -timeout 0 -parallel 4 -s3 -from /path/to/release # with SeaweedFS, and an upgrade; some minutes
```

A seed fixes the faults, the fleet and the jobs. It cannot fix how real processes interleave.

## One round

A round runs a cluster of 3 replicas and one of 5, each with 3 placers, 173 owners and about 450 machines.

| who | does |
|---|---|
| real agents | work honestly, lose replies, replay through other placers, reboot, run as clones, lie in step with their owner's other machines, or crash |
| grabbers | have a placer's certificate, skip the lottery, and put every number to every ledger, deposed ones too. They never work, and ignore a revocation |
| customers | keep five jobs open, on default, strict, lifted and impossible terms. They submit again, audit against earlier checkpoints, resume, and cancel during the partition |
| a reader at each placer | reads status, results and charges of live and archived jobs |
| the operator | merges owners in chains, suspends and revokes |
| faults, in random order, each with a placer dead or frozen | a minority killed, frozen, or cut off one way or both; shards cut off from the directory; an old disk, and an empty one, left alone with the replicas that lag; everything killed, with a minority coming back old or empty |

## The promises, and their checks

One operation is held to another only if it was sent after the other was answered. Each check must also catch forgeries of the
record that has just passed (`doctor_test.go`), on every run.

| check | the manuals say |
|---|---|
| cap | No owner gets keys to more groups than the limit: half the cap, the cap after a lift, or cap/k. Every key counts. |
| cap after a merge | Exposure is the union. An owner over the cap gets no key, not even a resend. |
| charged first | A key leaves only after its charge is durable, and nothing is refunded. |
| overrun reported | The job waits for the customer and names the groups. Ended jobs report it too. |
| a key a group | No key opens another group, and a combiner gets result keys only. |
| repeats are free | A spent number returns the same hand. |
| barred, ended | No key follows an acknowledged suspension, revocation or cancel. An ended job stays ended. |
| one result, results stay | Every read gives the same bytes, and what was shown never vanishes. |
| reports count | An acknowledged report survives, late or not. |
| right answers | Results and the summary equal a local run's. No sound task is given up. |
| agreement first | Nothing is shown before enough different owners have sent those bytes. |
| independence, combiners are new | Combiners have not read their groups. Independence lost to a merge is made good before the job finishes, or reported if it had ended. |
| one budget, status only gains | A repeated submit is the same job. Nothing raises its cap or forgets its progress. |
| held unread | With too few owners nothing is dealt, and the hold gives the number. |
| sound work goes on | A few liars or broken machines never get a sound job held as failing, or its tasks given up. |
| progress | Jobs finish after healing, and are archived. |
| audit | It never fails on an honest cluster, and is `qualified` exactly when the status admits a reason. |
| customers' privacy | Another customer cannot see or cancel the job. The operator gets no results or transcript. |

A result is written once, so "one result" and "results stay" amount to linearizability, and porcupine's search was not needed.

It does not check: that draws are unpredictable, disputes, changes of membership, a blob store that fails for the ledgers, or speed.
Of benches and invitations it sees only that sound jobs finish, not who waited or for how long.
SIGKILL keeps unsynced writes, so it cannot see a missing fsync. A round's jobs are small, so snapshots have [tests of their own](#snapshots-of-large-jobs).

## A restore

Each seed also runs one restore under the same fleet. After a backup the operator merges, bars and reissues in a random order, the
directory's leader is killed half way, and every ledger is lost as the last decision is acknowledged. The decisions stay in the history,
so the usual checks hold the restored cluster's jobs to them. The two jobs that were cut short must deal nothing more, and keep
the results that the backup had. With merges dropped from the register on purpose, seven checks failed. With accounts and
machines dropped, "barred" failed and a replaced token worked.

## Snapshots of large jobs

A snapshot shares a job's tables with the running ledger, so it can only be wrong if the job changes while it is written.
Both tests use jobs of 50,000 groups, the same fleet, and all the checks.

| test | what it does |
|---|---|
| each backup, about 20 s | Takes three backups of a busy job with two checks, each after a merge, and restores each in a random order. It must hold all that was answered before the backup, and pass the audit. |
| `-large` | Runs three jobs, with two checks, overruns and a lift, until the ledgers save their state at 60 s. Kills them all, wipes each in turn, inflicts a round's faults, and finishes the jobs. It fails unless each ledger's only snapshots had the running jobs, and each wiped one logged that it installed such a one. |

Six clusters and 24 restores, nine of them on servers built with the race detector, broke no promise. Nor did a drill of 250,000 groups beside
six smaller jobs, in which a ledger came back three times from a snapshot of 10 MB. `-large` catches its jobs before they are half done, so a
snapshot of a nearly empty deck is left to chance.

| bug planted | each backup | `-large` |
|---|---|---|
| a table keeps no original of what it changes | 3 of 3 seeds | 1 of 1: eleven checks, the cap among them |
| a third attempt is changed in place | 1 of 3, and 1 of 1 with the race detector | not run |

So run the quick test with `GOFLAGS=-race GORACE=halt_on_error=1` too, which builds the servers that way.

A drill that merged three enrollments seemed to hang. Its hold was right: the machines had keys to 60, 60 and 6 groups, 126 in all, with a cap
of 120, and no key followed the merge. Expecting `held` was not enough. Its later jobs were due at 30%, which counts jobs not yet submitted
and leaves out held ones, so that moment never came. With its later moments in seconds it passes.

## What it found

Seeds 1 to 18, on a host with a load average of 90 to 240: 36 clusters, 583 jobs, 607,197 hands, 1,248,131 reports, 8,847 reads,
1,869 audits, 251 merges and 819 overruns. Owners stood exactly at the limit 21,117 times. **No promise was broken.** Two other faults:

- **A cancel made machines blame their placer.** The ledger drops a report on an ended job and leaves its number unspent. The agent
  took that for forged input, warned of damage and reconnected: 2 of 2 machines. It now does so only if the work is dealt to it again.
- **`go test` repeated a cached pass over a broken ledger.** It cannot see what a child `go build` reads, and four planted bugs
  "passed" that way. `clustertest.Binary` now opens the folders of the binary's sources.

The check itself was wrong twice.

- **It held each enrollment to the limit, even after a merge**, and 2 of 32 clusters failed, one with 77 groups against 75. But a merged
  owner's machines take over each other's overdue tasks free. In both cases that a rerun produced, the excess was groups that a merged sibling
  had been given (26 against 25 with 3 shared; 18 against 16 with 2). The promise is about owners. The check now holds an owner's keys to
  the limit until its next merge is sent, and forbids its charge to grow past the limit between merges, which the first version did not.
- **It missed a directory that acknowledges too early**, because shards hear within milliseconds. Hence the fault that cuts shards off from the directory alone.

Bugs planted in the real servers, one run each:

| bug | caught by |
|---|---|
| an old disk recovers on a majority's word | acknowledged jobs vanished |
| merges and suspensions are acknowledged at once | barred; cap after a merge |
| revoked machines are served | barred |
| a spent number draws again | repeats are free; reports count |
| a reader may combine its own group | combiners are new; independence; audit |
| the limit is one too high | cap; audit |
| inputs' stamps are not checked | the dishonest placer passed a forged result |
| the cache of channels ignores the enrollment | the dishonest placer billed another owner |

## One-off runs after the first release

The same recorder and checks ran on a busy host, under the same faults, with: released and current servers mixed and then upgraded;
the release's own workers and commands; a mock of S3 that failed or hung for one server or all; placers with 128 to 400 open files;
ledgers with 128 or 192 MiB; and [quick liars](quick-liars.md). They broke two promises.

- **Liars who were a job's only readers passed for its fleet.** With three jobs submitted together, 255 honest owners all took the first.
  Within 0.4 s, 19 instant liars had the second held, and they later had a sound task of the third given up. Their times also gave honest
  machines first hands of 40 tasks, or 95 s of work. Since the fix the same seed passes, with no honest hand over 2 tasks. Such a job
  can still be slow: 20 groups of 15 s tasks took 188 s.
- **A merge that a released ledger acknowledged during an upgrade was lost in a restore, with no warning.** That ledger keeps no register,
  so the promise now starts when the upgrade ends, and `restore` warns of any backup from before then.

One scene was itself wrong. It took a refused submit for a failure while an overgrown job held the ledgers' memory, which the manual allows. It now submits again.

## Shared caches, slow uploads and the upgrade

Placers share caches only over S3, so `-s3` runs these on SeaweedFS. Most jobs then have groups of 15 KB, since placers copy smaller ones at once.
Every run is also held to all the checks above.

| test | what it tries |
|---|---|
| the storm | the same faults, and placers cut off from each other |
| bad keepers | none can be reached; one stops, freezes, is cut off, or its store hangs; a mock with a placer's config is slow, silent, babbles, forges one group in 25, or forges all; two never lend |
| delivery | each pack is loaded once; a forged record is lent once to each machine; keepers have no room; records are over 1 MiB; a store of 6 MB/s delivers at most 1.5 times the input |
| thin links | six customers upload at 1.2 MB/s through one placer, which crashes |
| the upgrade | ledgers first, and placers first, with a crash after each step. Copied into the release's tree with `-to`, it runs that release's agent and client |

Also run, from outside the repository: the upgrade from ce0ed8b with that release's `worker` and customer commands, a drill of placers' kills,
pauses and isolation on S3, and five scenes on servers built with the race detector. **No promise was broken.** The faults all cost time:

| fault | seen as | now |
|---|---|---|
| a keeper that only shook hands was seated again every 4 s | work stopped for half of the time, and no placer was fit | it must answer first |
| a placer that woke from a pause benched an innocent keeper | one peer fewer for a minute | there is no benching |
| a second keeper that never lent was not benched, nor one that took 1.5 s | 0 to 5 reports a second, from 2,500, for 30 s at a time | a late keeper is given up after 3 s |
| a frozen keeper made the other placers unfit | its machines moved after 13 to 22 s, against 4 to 8 s in ce0ed8b | loans do not count against fitness |
| giving up after 3 s, whatever the cause, starved the keepers' loads | the third row below | only if the store is quick |
| a keeper whose own store refused it was never given up | with 20 ms a request and no room for copies, 30 s for a job of 4 s | it is given up likewise |

Six placers, 300 machines and a job of 180 MB, with the store's whole output capped. Seconds and MB delivered, one run each:

| | 10 MB/s | 30 MB/s |
|---|---|---|
| no sharing (ce0ed8b) | 14% done after 100 s | 39, 1,095 |
| benching | 40, 369 | 15, 367 |
| giving up after 3 s | 67, 657 | 22, 629 |
| giving up if the store is quick | 28, 254 | 12, 260 |

Of nine bugs planted in the new code, two always passed their packages' tests: a gate that never marks a hand as sent again, and an audit that
loses a dispute among its neighbours. Both now have tests. The first also passed this check, which compared all forgeries with all deals:
the forger was soon shunned, and the rest of the job hid the repeats. A bound for each group caught it. That bound then failed, with 5 loans
for 2 machines, once resent hands were allowed to borrow while two others go round their keepers. It now runs on a fleet of two machines,
where that cannot happen, and allows one loan a machine where it had allowed two.

## The dishonest placer

`crook_test.go` is a placer of its own, on real ledgers, and the only one that the machines and the customer know. An owner with 40
machines hands it every key and reports the result of a forged input. It plays 17 tricks: it relabels, alters, redirects and replays requests,
swaps and alters replies, calls and inputs, fakes refusals and bounces, and seals false input under a group's true key with the true stamp.

In one run honest machines computed the forged result 164 times, and none was accepted. Each owner's charge equalled the keys in its
own machines' replies, and no key, token or document was in anything that the placer saw.

## Faults that users of other schedulers have met

Mishaps are cases of `TestMishapsOfVolunteers`, in `internal/lab/independent`. Other tests are in `internal/migrate/shard` unless a package is named.

| seen in | scenario | test |
|---|---|---|
| BOINC 3061 | every grant reply is lost | `TestLostRepliesReplaysAndRebootsGetTheSameHandFree` |
| BOINC 4117 | a machine asks in a tight loop | `TestAMachineThatAsksInATightLoopHoldsFewKeys` |
| BOINC 1005, 2138 | the first result is wrong, or the checker late | `TestNothingIsAcceptedBeforeTwoOwnersAgree`, `TestASilentMachinesTaskIsRetriedFromSpareBudgetOnlyAfterTheFreshCards` |
| BOINC 566 | a machine's clock jumps | `pki.TestAMachineWhoseClockIsWrongStillConnectsButAServerDoesNot`. No test moves a running agent's clock; it reads only the monotonic one |
| BOINC 1700 | power is cut during an upload | mishap: a power cut before, halfway through and just after sending a report (new) |
| Folding@home bastet 216 | a state folder is cloned | mishap: a cloned machine (new) |
| Folding@home bastet 290 | a reboot with work in hand | `agent.TestARestartResumesTheOpenHandWithoutDrawing`, and the power cut above |
| Folding@home issues 511 | the server is down for a minute | `agent.TestAfterALongOutageMachinesReconnectSoonAndNotTogether` (new), and each round's restart of everything |
| Bacalhau 4032 | the task always fails | `TestATaskThatAlwaysFailsStopsAfterBoundedReadsAndNamesItsCause`, `TestABrokenFunctionIsHeldEarlyNamingTheCause` |
| Bacalhau 4197 | a crash just after the last result | mishap: every server is killed at the last acknowledgement, and no machine returns (new) |
| Bacalhau 3861 | a cancel during a partition | mishap: machines cut off from a cancel (new), and each round's partition. A machine finishes the hand that it holds |
| Golem yapapi 112, 456 | the last task's machine is silent; one fails everything | `TestASilentMachinesTaskIsRetriedFromSpareBudgetOnlyAfterTheFreshCards`, `TestMachinesThatFailLieOrHoardAreBenchedAndCanEarnTheirWayBack` |

## Two tests that had been edited

| test | finding | now |
|---|---|---|
| the resumed upload: 160 MiB became 80, and at most 7/8 resent became 4/5 | Sound when made, with 8 packs of 5 MiB in flight. The client then went to 12, which is all 60 MiB that pass before the cut, so a correct client could fail. | 160 MiB, and at most 2/3 resent, which is stricter than either |
| the task that always fails: `MaxFaults`+1 readers became `MaxReaders` | 24 is the promise for unproven machines, but the test's fleet used 11, and nothing held proven machines to 12 any more. | a further case on a proven fleet, held to 12, and using 12 |
