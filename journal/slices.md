# A large job is several ordinary jobs, which stop by themselves at a merge

*This still holds.*

## The problem
A job had [one writer](one-writer.md). With a million machines the largest job's shard was the last to finish, and small jobs were late beside it.
A model's study of `525c1981` showed that on one host, at a hundredth of the size and with a modelled writer. It ran the giant as four jobs of one customer:

| three runs each | one job | four |
|---|---|---|
| time over the floor | 1.86, 1.74, 1.85 | 1.32, 1.35, 1.43 |
| late small jobs, of 72 | 23, 21, 37 | 0, 1, 0 |
| turns a grant | 1.26, 1.18, 1.14 | 1.18, 1.23, 1.09 |

That tested the load, and not the cap. Slices are disjoint, so exposures add, and shares that sum to the cap keep it, until a merge.
A merged owner can be over the whole cap through one slice, and still have room in another.

## Ways to spread one job
The study judged the first three by argument. None of the last three was built, so they have no figures.

| option | verdict |
|---|---|
| split by owner | A group's votes would cross shards, and a merge would have to move an account |
| plan and apply side by side in one shard | Draws are in sequence for the audit. A pipeline gives at most about twice |
| keep progress letters out of the log | The kernel is 4 of the 67 µs that a turn costs |
| one ID on several shards, with the whole job's numbers | Machines hold tasks by job and number, and results are sealed to those. The kernel's tables would need an offset, and combines a range, on every job's hot path |
| slices as reruns of one upload, each with a range | The same offset, and the placers would have to know ranges |
| a parent job with no shard, and its slices | Each loop over the directory's jobs, in restores, sweeps and backups, would meet a new kind of job |
| **each slice an ordinary job, and the first has the whole job's ID** | Chosen. Placers, workers and custody did not change. A job in one piece is the case of one slice |

The price is that code which takes the first slice for the job fails quietly, and not closed. So each call about a job goes through `slicesOf`, and the directory itself refuses to bind, rerun or delete a part of one.

## Ways to bar a merged owner
| option | verdict |
|---|---|
| find who is over, tell every slice, and only then acknowledge the merge | The cap would rest on a leader's remembering what it has yet to do, and each way to acknowledge on a new condition. `NO_WAIT` in `model/slices.pml` is this without that condition, and fails |
| suspend only the merged owner until the ruling | Safe for the cap. But the job would deal on, or finish, after an overrun was acknowledged, and the audit would have to replay a bar that lifts |
| **each slice stops at each merge, until it has a ruling for just that many** | Chosen. A merge is acknowledged as before, once every shard has applied it. By then each slice waits or has the bar. The leader keeps nothing, so its crash costs only time |

The same wait is the rule for reruns: a slice opens with no ruling, and none is made until all have their charges.
A first run needs it too. A shard that is behind opens its slice with a merge that another slice has already met with reads (`OPENS_RULED`).

Two things are easy to miss. A held task's key is sent again without a draw, so merged owners are refused that too while a slice waits (`RESENDS`).
And an archive takes merges when it is read, so it may answer for more of them than the others. The leader checks afterwards that the directory has had no more.

The pause is one round to the slices and back. Exposures are read only if some slice's status shows an owner over its share, and an archive only if the merge joins two of its readers.

## The cut
Shares are rounded down, and no slice may need more owners than the whole job, to finish or to keep its margin. Equal slices fail that for round sizes: ten million groups at 0.5% need exactly 800 owners' budgets, so any rounding adds one.
So the cap is divided first, in multiples of the margin, and the groups follow it. If the last slice still loses too much, there is one slice fewer. In the seeded test over eight in ten large jobs get all that they ask for.

The defaults, 500,000 groups and 2,000 machines a slice, are judgement. One writer takes 5.4 µs a grant, by the study, so about six seconds for such a slice.

## One hold
Slices are held by their own policies. The directory's leader has the others wait, within about a second, and a resume goes to all that have the hold that was shown.
The job's notice is the sum of its slices' notices, times four, plus the rank of that hold. With the bare sum, a repeated resume would have answered another slice's hold of another kind.

## What went wrong
| found by | what |
|---|---|
| the simulator | A running job's status failed once one finished slice's archive was lost, so it could be neither watched nor resumed |
| the simulator | A resume raised only the held slice's limit. I had guessed that marking the others as impatient would raise theirs, but that only keeps a limit from falling |
| reading the restore | With the directory's log lost, jobs are found by their lists, and only the first slice has one. The rest were dropped, and the first looked like a small job |
| the independent check | Each slice kept only its own part of the limit, so a merged owner who was past the whole limit was still dealt in the others: 77 groups at a limit of 60, within the cap. A ruling now bars it too. That lasts, though the limit may rise, since a bar that lifts would be a new rule in the kernel and the audit. It can cost a job one owner for each merged one |
| planted bugs | Random histories caught neither a stale ruling, a key sent again during the wait, nor an overlooked forbidden reader. The hostile policy now lines those up |

## Figures
One job of a million groups on 6,000 machines, three runs of each in turn. All of it shared four cores of a host at a load of 65 to 100, so the cores bound the dealing, and no slice could speed that up.

| | `525c1981` | in one piece | in six slices |
|---|---|---|---|
| from submit to the last result, s | 25.2, 22.9, 19.6 | 25.3, 24.0, 24.5 | 28.7, 26.9, 30.0 |
| from there until all is archived, s | 2.2, 1.7, 1.7 | 3.3, 3.0, 3.2 | 1.8, 1.7, 0.9 |
| the audit, s | | 4.2, 3.6, 3.8 | 2.8, 2.0, 1.8 |
| ledgers' time for a grant, µs | 10.9, 11.0, 9.7 | 13.5, 12.8, 13.0 | 18.6, 17.4, 19.6 |

So slices halve the archiving and the audit, and cost the ledgers two fifths more for each grant. That is probably since a machine's few tasks lie on several shards, each with its own letters; no run isolated it.
In a profile of three million groups each ledger gave the same number of grants, and no code for slices was among the 130 costliest functions.

The figure for ten million groups needs a whole host:

```sh
capline drill drills/ten-million.json --out out    # and the release on the same file, without "audit"
```

The kernel's own cost for a job in one piece did not change: 1,765, 2,006 and 2,053 ns an attempt before, and 1,791, 2,074 and 2,000 after, in turn (`go test ./internal/kernel -run XXX -bench Attempts`).
It grew by 54 lines, and gave back 18 by writing a few things once.

## Results go around the directory's leader
A later page of results or of a transcript, and any large result, is marked in its HTTP header, and the placer gives it to another ledger. That asks the leader whether to answer and where the job is, fetches the bytes, and asks again whether the token still works.
A first page goes as before, since most jobs have no other and the two questions would only slow them. The gain is the leader's network, so one host shows none. The simulator counts the leader's bytes.

The test of a leader whose large reads stall made the directory's leader sick, which no longer reads results. It now harms whichever ledger reads first, and demands the same within the same 90 s.

## Not done
A ledger's memory still grows with every job that was ever archived, and a sliced job has a record for each slice. To page those to the store would make each lookup of a job wait for it, in restores too.
