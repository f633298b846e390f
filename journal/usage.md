# Usage is a blob for each job, counted from its transcript

*This still holds.*

## The problem

A model's study ran `525c1981` as an operator would, and found that nothing supports a bill. A deleted job vanished, and an owner had one lifetime count, which included its false results.

## The measure

| option | why it lost, or won |
|---|---|
| core time or tokens, as machines report them | A claim raises it |
| time from a grant to its report | A machine raises it by waiting |
| each group's stored size | It is exact only with the packs' tables, which a deletion removes. Groups are shuffled and drawn by lot, so the mean is fair |
| **agreed results, valued at their job's mean documents and bytes** | Chosen. An auditor can work it out from a bundle |

The count stops at the job's end. Later merges still make votes void in an archive, but a deleted job could not follow them without keeping who agreed with whom, and a bill would change after it was sent.
The existing `owners list` count would not do: it credits undecided and void results, and misses jobs that are deleted while they run.

A `Void` names the enrollment that drew the task, while a sibling may have reported it. So the counter keeps a union-find whose links are dated.
It reads the transcript twice, first for the voids, and then holds only open tasks. A million groups on 22,000 owners took 0.53 s on a loaded host: `go test ./internal/ledger/usage -bench .`

## Where it is kept

These were weighed by argument, and only the last was built.

| option | |
|---|---|
| in the directory, by day and owner | Memory grows as days times owners, and a restore must join two histories' counts, which `Credit` already does painfully for one number |
| in each archive | `delete` removes it |
| one blob for each job, named by the job alone | Never counts twice, but a month's bill reads every record ever written |
| **one blob for each job, in its day's folder, and a sum for each day** | Chosen. A listing shows which sums are stale, so each record is read once. The leader keeps at most three sums, each as large as the fleet |

A restore can end one job again, on another day, from a shorter or a fuller copy. So a job that did not open today first looks for an earlier record, and goes under its day, where the one with most events counts.
The folder is under `archives/`, so the ledgers' copies cover it, and no policy of a bucket has to change.

## Deletions

A customer can fetch results as they come and delete the job before it has an archive, which would have made it free.

| option | |
|---|---|
| the `delete` call records first | It fails or loses the record while the shard is away, and deletions work then |
| the shard drops nothing until it has the record | A full store is emptied only by deletions, and the feed also carries merges and revocations |
| **the shard's leader cancels the job, waits a second for the record, and then goes on trying from memory** | Chosen. It loses a record only if the store refuses it and that ledger then stops |

## What it costs

Each job takes one more write to the store, with its copies. A drill of 400 jobs of 40 to 120 groups on 300 owners ran on four cores of a host at a load of about 180, in turn:

| | processor time of the whole drill, s | wall time, s |
|---|---|---|
| the commit before | 64.8, 72.3, 68.2 | 29.1, 35.0, 34.5 |
| with usage | 68.6, 69.6, 65.4 | 33.5, 35.7, 31.8 |

That is within the spread. `drills/two-thousand-jobs.json` would tell more, on a quiet host.
