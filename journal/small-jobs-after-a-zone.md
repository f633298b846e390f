# Small jobs after a zone is lost

*This still holds.*

## The problem
In [the run on 67 hosts](million-on-many-hosts.md) a small job took 45 s before a zone went silent, and up to 227 s afterwards. The first guess was that large jobs starved them. None did.
The ledgers' logs gave each job's opening, and the summary its reads, and those showed two causes.

## A third opened late
They opened 5, 18, 35, 66, 96 s and so on after the rest of their burst. An upload starts at any placer, tried the next in the list, and doubled its patience each time, up to a dial's 30 s. Eight in a row were silent.

| option | why, or why not |
|---|---|
| the next placer by chance | of 94 jobs, about three would still meet three silent ones in a row |
| the placer that the customer's calls go through | it helps uploads alone, and calls walked the list in the same way |
| **step a third of the list, by a number that meets them all** | it leaves one of three zones at once, whether they are listed one by one or in turn. In a list of ten or fewer it may take two steps |

An upload's patience now doubles only once the same blob has stalled twice, which costs a slow link one more stall of 5 s. A blob that starts in a lost zone takes 5 s more, where the test's first had failed after 75 s.

## Others made no copies
The jobs that opened between 190 and 210 s had 4.03 reads a group, in place of 4.5, and most took about 135 s, which is the wait for a lost attempt.
From 177 to 208 s the largest job's shard made one entry a second, in place of five. A placer tells every shard of its longest wait at any.
An attempt kept the worst such word for life, and eight times that excused its machine's absence. That this is what happened is inferred, since no metric has the placers' word.

The excuse is now no more than what some placer has said in the last 13 to 26 s. In the policy's test, with a delay of 25 s, the job takes about 90 s, where four fifths of it were done after 110.
A delay for each shard would have kept the stall from the others altogether. It needs a change to the link's protocol, and was not built.

## The shard's stall
It began just after a snapshot, which was a false lead. It was also the half minute before that shard's grants fell away, and in the drill's model, at a twelfth of the target, the same shard's work rose sevenfold as its job began to close.
The watch then weighs a copy of every attempt once a beat. Where that takes longer than a beat, each entry does a whole round.
It now looks at up to 131,072 attempts a beat, which no shard on one host's drills should reach, so a vast job's copies are decided some seconds later. No profile covers the stall, so this cause too is inferred.
