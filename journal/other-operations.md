# The other operations, at ten times the size

*A record of what was found at the commits that it names.*

## The problem
Drills time the dealing. An operation that grows faster than its job would not show in them, and the earlier figures for most of these
came from an overloaded host. So each was timed at the usual size and at ten times it, at commit `76301ca`, on an otherwise idle
32-core AMD EPYC virtual machine. Every run that finished is listed.

## Around one running job
`go test ./internal/lab/drill/stage -run '^$' -bench AroundAJob -benchtime 1x` runs three ledgers, six placers and about 40,000 machines
of 22,000 owners. A pause is the longest time in which no machine got a key.

| operation | 600,000 groups, three runs | 6 million, one run | growth over the median |
|---|---|---|---|
| seal, upload and submit | 0.93, 0.76, 0.82 s | 9.5 s | 11.6 |
| merge two owners who have both read the job: the slowest acknowledgement of five | 69, 30, 52 ms | 141 ms | 2.7 |
| the longest pause during those merges | 13, 13, 26 ms | 115 ms | 8.8 |
| the longest pause in a fifth of the job with no event | 7, 6, 11 ms | 87 ms | 12 |
| kill the leading ledger at 75% and start it again: time until it is cleared | 0.37, 0.29, 0.41 s | 1.8 s | 4.9 |
| the longest pause during that | 66, 70, 96 ms | 134 ms | 1.9 |
| download and open every result, from the archive | 1.5, 1.2, 1.3 s | 11.6 s | 9.0 |
| fetch and audit the transcript, and compare it with the results | 2.9, 2.3, 2.5 s | 29 s | 11.5 |
| the console's job page | 67, 57, 74 ms | 62 ms | 0.9 |
| peak memory of a ledger | 559, 502, 617 MiB | 1,356 MiB | 2.4 |

The larger size has one run because three others were cut off by a limit of 150 s on both sizes together. Alone it takes 143 s.

## Without a running job

| operation | usual | ten times | growth of the median |
|---|---|---|---|
| enroll 40,000 and 400,000 machines, 128 at a time, on real processes | 3.8, 3.8, 3.7 s | 36, 38, 39 s | 10.0 |
| seal and upload 0.8 and 7.9 GB, with a stand-in ledger | 0.69, 0.77, 0.72 s | 6.8, 7.3, 7.1 s | 9.9 |
| download and sum up 600,000 and 6 million results, from the stand-in | 0.81, 0.80, 0.86 s | 4.2, 4.9, 4.9 s | 6.0 |
| the same, labelling every document (a time limit cut off two larger runs) | 0.91, 0.95, 0.95 s | 6.9 s | 7.3 |
| the job page for 220,000 owners, without the ledger or the network | | 159, 167, 157 ms | |

    go test ./internal/ledger/control -run '^$' -bench Calls/enroll -benchtime 400000x
    go test ./client -run '^$' -bench Job -benchtime 1x
    go test ./internal/cli/console -run '^$' -bench JobPage -benchtime 5x

Enrolling 40,000 machines and also connecting them all took 9.1, 6.9, 7.9 and 8.8 s. Connecting 400,000 was not timed here.

## What it showed
In that run nothing grew by much more than its job.

- **A merge passes over the whole job** on the goroutine that deals, so its pause grows with the job. An index of groups by owner would
  avoid that, and cost memory for every read. A tenth of a second at 6 million groups does not pay for it.
- **A large job pauses without any event,** for 87 ms. That stretch is also ten times as long, so it has more chances of a bad moment.
  The causes are in [pauses.md](pauses.md).
- **The audit is the slowest step,** and grew a little more than the job. Its [profile](audit.md) is mostly cache misses.
- **Sealing and uploading is linear.** The 16 to 19 times in [client.md](client.md) did not recur on an idle machine.
- **The job page follows the number of owners,** not of groups. [console.md](console.md) says what would shrink it.

## After the second release
A later run had the audit at 2.6 and 36 s, and the results at 1.3 and 13.5 s. [audit.md](audit.md) has the audit's parts, its cure and the method.

A download of results did one thing at a time: a page crossed up to three servers, was opened, and was then written out. Now the three
overlap, for about two more pages in memory. Each pair of runs took turns with `ce0ed8b` on one cluster, and wrote the same file.

| seconds | 600,000 before | after | 6 million before | after |
|---|---|---|---|---|
| download and open every result | 1.12, 0.88, 1.09 | 0.67, 0.64, 0.58 | 10.4, 10.3, 10.3 | 5.2, 5.3, 5.4 |
| `capline results -o labels.csv`, five documents a group | 1.9, 2.0, 1.6 | 1.2, 1.3, 1.1 | 14.1, 15.4, 15.1 | 9.8, 8.7, 9.0 |
| its peak memory at most, MiB | 97 | 143 | 121 | 221 |

- **A goroutine for each 1,024 results,** in place of opening a page at a time, took 4.2 and 4.8 s when the simpler way took 4.2 and 4.4 s.
- **The chain of pages is now the limit,** at 3.3 to 4.1 s for 6 million with their combines. Asking for several at once would need a request with an end.
- **A regular expression on each cell** was 30% of the 171 ns that a row of CSV cost. It is gone.

One run of `AroundAJob` at `cf2f880`, on 10 cores of the busy host, and three of the enrollment benchmark:

| operation | usual | ten times | growth |
|---|---|---|---|
| seal, upload and submit | 1.2 s | 7.8 s | 6.4 |
| the slowest of five merges | 114 ms | 176 ms | 1.5 |
| the longest pause during them | 3 ms | 107 ms | 36 |
| restart | 0.62 s | 1.8 s | 2.9 |
| results | 0.55 s | 5.5 s | 10.1 |
| audit | 0.76 s | 8.3 s | 10.8 |
| the job page | 50 ms | 60 ms | 1.2 |
| enroll 40,000 and 400,000 machines | 3.7, 4.6, 4.7 s | 44, 46, 46 s | 10.0 |

The merges' pause at 6 million is as it was. At 600,000 it was 13 to 26 ms before, and why it was 3 ms here was not looked into.
