# Little work goes first, by what its customer has lately had

*This still holds, but [only little jobs now go first](which-rules-stay.md#what-went).*

People try a prompt on a few hundred groups, and wait for it. Beside a large job on real processes such trials took a median of two minutes, though a burst of them was under 4 s of the fleet's work.
In the model the median was 30 s, and the ninth decile 49 s. A model's study found that a reference scheduler with strict priority for the job with fewest cards got 7 to 17 s, and that none of its patches moved ours.

## Options

| option | why it lost |
|---|---|
| the job with fewest cards goes first | a customer gains by splitting a job, and a stream of small ones starves a large one |
| a new message to placers, naming the shards that go first | a shard's weight does that already |
| **a customer who has had under three quarters of its share in the last 30 s goes first** | chosen. Shards tell each other what they have dealt to each customer, beside their backlogs |

Priority in the deal was the smaller part. A trial also waited behind up to 10 s of other work on each machine, and its cards went to processors, which stand idle and so come first.

| bursts, seeds 1 to 8 | median, s | ninth decile, s |
|---|---|---|
| all rules | 10.3 | 14.2 |
| nobody goes first | 14.9 | 29.1 |
| machines do not put its tasks first | 12.5 | 20.0 |
| its cards go to any machine | 20.6 | 36.4 |
| a machine fills its hand with other work in the same turn | 11.3 | 20.8 |
| an overdue attempt's machine is not summoned | 11.3 | 17.6 |
| a machine with no pace is called as early as any | 10.4 | 18.7 |

## Splitting

`TestToSplitAJobGainsNothingAndStarvesNobody` sets a stream of little jobs against one large job. The splitter gets about 0.30 to 0.49 of the fleet, where half is due.
Two early forms gave it 0.53 and 0.54. In one, a little job beside its customer's own kept other customers from the machine's bid. In the other it was dealt cards to machines whose hands were full for everyone else.
A job is also charged by a guess until it has a result, and a little one may be dealt whole by then. So use is counted in cards, and priced when their cost is known.

A job with no times yet counts each attempt as a usual owner's cores. Otherwise one with tasks of an hour would take the whole fleet in the seconds before anyone could know.
