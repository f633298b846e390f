# Running documents again under one cap

*This still holds.*

## The problem

The cap held for each job and did not protect a matter: every model revision sent the documents again, and gave every owner a new budget.
The kernel can open a run with the charges of the one before. What was open is where those charges live, and what may follow what.

## Where the charges live

| option | why not, or why |
|---|---|
| read the last run's archive each time | Deleting a run would have to keep its results, or end all reruns. |
| in the directory | 6.6 MB for each run of 600,000 groups, in a log and in snapshots that otherwise hold little more than each job's terms. |
| a blob for each rerun, of what it inherits | A deleted run needs one too, before anyone knows which groups the next will leave out. |
| **a blob for each ended run, of all given out so far** | One blob serves the next run, a deletion and `given`. The groups to leave out are in the rerun's manifest, so the customer fixes them and the audit checks them. |

Only the last was built. The blob is written when it is first needed, from the archive, so that no live shard stops to go through its attempts.
A run whose record a restore cut short never gets one. So a blob that exists is the whole truth, and none means no rerun.
Each replaces the one before it.

With four readers for each of 600,000 groups, reading the blob and applying it takes 0.22 s and 13 log entries
(`go test ./internal/ledger/control -bench Feeding`, on a busy host, with no replication). A new leader starts again from the first part,
and the kernel passes over those that it has.

## What may follow what

Runs are numbered, and the directory binds only the next number, once the last run has left its shard. The register keeps the numbers,
those of deleted runs too, so a restore sees a run that its backup lacks, and two incarnations that each followed the same run.

Refusing every rerun after a restore would be simpler. It would also push every customer to `--fresh-budget` after the one event that
is no fault of theirs, so only documents whose last run is unknown are refused, and all of them after `--register-lost`.

The cap stays as the upload set it. A lower one would show owners who kept every rule as over it.

Deleting a job that a rerun needs is refused. The other way, copying results into the rerun's folder, would put them outside the audit,
and a deletion would leave sealed documents that the customer believes gone.

## Five runs

In the policy's model, on a fifth of the reference fleet (4,400 owners), with 20,000 groups and a cap of 100:

| run | 1 | 2 | 3 | 4 | 5 |
|---|---|---|---|---|---|
| reads a group, in all | 4.00 | 8.00 | 11.99 | 15.99 | 19.98 |
| largest exposure | 50 | 50 | 57 | 75 | 93 |
| seconds | 60 | 78 | 143 | 63 | 50 |

## Under faults

Twenty-five runs of 100,000 groups on 40 worker processes, with two owners merged and every second run deleted midway, while ledgers
and a placer were killed 70 times. Every run that was left finished with the first's labels, and the last one's audit was verified.
The workers logged 2,122,206 distinct reads. None was uncharged, and 278 charges were for keys that never arrived.

## A matter, by hand

From a release archive, on the 6,046 emails of the SpamAssassin corpus, with 70 worker processes on one busy host, a cap of 10% and
`--no-combine`. Exposure is the union of the groups in each worker's own debug log.

| step | groups run | it ran for | largest exposure, of a cap of 126 | reads so far |
|---|---|---|---|---|
| the first model, on 5,796 emails | 1,267 | 8.4 s | 63 | 2,571 |
| a second, which crashes on one | 1,267 | 8.6 s | 78 | 5,102 |
| `--failed`, mended | 1 | 2.7 s | 78 | 5,104 |
| the first again | 1,267 | 4.9 s | 115 | 7,511 |
| one more | held: 2,534 reads needed, and room for 1,309 | | 115 | 7,511 |
| the other 250 emails, with `--only-new` | 53 | 7.4 s | 2, of a cap of 5 | 136 |

The completed file equalled a local run's byte for byte. The audit gave the same 78 groups for the first three runs, and `given` the same
groups as the log for all 70 owners. The walk showed `status` with a limit below the largest exposure and no reason, which it now gives.
