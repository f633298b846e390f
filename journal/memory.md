# Keeping the ledgers inside their memory

*This still holds.*

## The problem
The only limits were 30 million groups a shard and 8 GiB of results a job, whatever the machine. Every replica holds the same
state, so they would all be killed together, and again on replaying the log. One job of 400,000 groups with 4 KiB results took
three ledgers to 2.2, 2.3 and 4.1 GiB. The last one wrote the archive, and held the job twice while it read that back.

## Options
A job's tables are known at submit, and its results are not: 4 KiB is allowed, and the built-in classifier gives a few bytes.

| option | verdict |
|---|---|
| reserve the worst case | 2.3 GiB for each reference job, and 115 GiB for the reference load |
| refuse by the heap's present size | fifty jobs are submitted while it is still empty |
| a limit inside `Apply` | replicas on unlike machines would differ, and released logs would replay differently |
| stop dealing when memory is short | nothing finishes, so nothing is freed, for any customer |
| hold the job that grows | frees nothing, and hands that are out still report: up to 256 KiB from each of 40,000 machines |
| let the customer declare a result size | an option that most would leave at a default, which is one of the rows above |
| **reserve the usual case, and cancel what outgrows both that and the spare memory** | built, and later [replaced](#reserving-exactly) |

The others were reasoned through, not built. The directory's leader admits jobs, and asks each shard's leader for its sizes and its memory four times a
second. Nothing new is in any log: the cancellation is the one that a customer sends. Submits do not wait for each other unless the
answer depends on where the others land.

With `GOMEMLIMIT=1GiB` the same job was cancelled at 359 MiB, the ledgers peaked at 530, 571 and 806 MiB, and a job beside it finished
(one run each, busy host). The price is real: the job had only 4,127 accepted results, since a shuffled deck spreads first readings
widely, and what volunteers read stays read.

## Reserving exactly
That watch broke its own promise: liars' results could push a sound job past its reservation, and have it cancelled. Its rule for whom to
cancel had also been mended twice. Now every job has a result size that is known at submit and enforced, so the watch is deleted, with its four
measurements a second at each shard.

`Terms.Reservation` adds up the kernel's tables, the transcript and the sealed results, and allows one task in four a further reader. A reference
job reserves 80 MiB. With nothing left to outgrow, admission rose from 55% of a ledger's memory to 70%, where cancelling used to start. Archives being read
get 15%, and a ledger checks one new archive at a time. A ledger also gives Go its limit. [The gate's journal](gate.md#the-garbage-collector) rejected a fixed one as a guess,
but this one is the machine's own, and the alternative to collecting often there is being killed.

Against the heap, with the kernel and the policy on the policy's model of a fleet, 4,000 owners and results of the reference size, once each.
The figures are the growth from a job of 200,000 groups to one of 600,000, which leaves the fleet's own memory out.

| bytes a group | honest | 5% liars |
|---|---|---|
| the leader, at its peak | 147 | 151 |
| once the job has ended | 100 | 106 |
| reserved on every replica | 137 | 137 |

So a ledger that leads all its shards passes its reservations by up to a tenth. A fleet of 40 owners made one combine for every two groups,
which the first formula did not allow for. It now goes by the smallest fleet that could run the job too.

## Not done
That excess comes out of the 15% that is never reserved, and so do [retries beyond the allowance](bugs/ledgers/k31.md). Jobs from before result sizes were fixed reserve 40 bytes a result,
and nothing bounds them but that format's 4 KiB.
