# Keeping the ledgers inside their memory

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
| **reserve the usual case, and cancel what outgrows both that and the spare memory** | built |

The others were reasoned through, not built. The directory's leader admits jobs, and asks each shard's leader for its sizes and its memory four times a
second. Nothing new is in any log: the cancellation is the one that a customer sends. Submits do not wait for each other unless the
answer depends on where the others land.

With `GOMEMLIMIT=1GiB` the same job was cancelled at 359 MiB, the ledgers peaked at 530, 571 and 806 MiB, and a job beside it finished
(one run each, busy host). The price is real: the job had only 4,127 accepted results, since a shuffled deck spreads first readings
widely, and what volunteers read stays read.

## The shares
A finished job of 250,000 groups with the built-in classifier came to 110 bytes a group by the estimate, under the 128 reserved.
`drills/many-hosts-3-ledgers.json` passed with `GOMEMLIMIT=3500MiB`, and its ledgers peaked at 603 MiB.

55% for admission is about the least that lets the reference load into ledgers of 8 GiB. Cancelling starts at 70%, which leaves a fifth for archives
being read. A ledger now also gives Go its limit. [The gate's journal](gate.md#the-garbage-collector) rejected a fixed one as a guess, but this one
is the machine's own, and the alternative to collecting often there is being killed.

## Who is cancelled
Cancelling frees nothing until the job is archived, so the first rule could cancel one job after another. Past 85% it took any job at twice its reservation,
and 220,000 owners' accounts alone make a small job that. And when the large job's shard missed a measurement, its last size still counted while it could not be chosen.
Now a silent shard's jobs count as ended, and a job pays for ended ones only if its own excess is over 1% of the memory.

## Not done
There are no quotas, so one customer can take all the room; the reference load is itself one customer's. The refusal comes after
the upload, which is kept. Sizes are estimates from the tables' lengths, not the allocator's figures.
