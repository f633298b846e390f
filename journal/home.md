# A machine stays where it holds most, and a slow shard crowds only its own

*This still holds.*

## The problem

A million machines took 2.2 times their floor, with over a million requests open and nearly every small job late. A model's study found one cause in the placer.
A bid could not go to a shard that owed its machine an answer. So it went elsewhere, and a slow shard dealt to ever new machines, each of which then wrote to it with no need of credit.
And one late answer from any shard made the placer crowded for all machines, which then kept their results for 10 s.

## The options

The study's figures are from `giant-beside-small`, a hundredth of the million, with writers that are a hundred times slower.

| option | verdict |
|---|---|
| **a bid goes where its machine holds most, and waits up to 3 s for that shard's answer; a shard that is late and four times slower than another gets no newcomers** | Chosen. In the study, open requests fell from 8,400 to 1,700, turns a grant from 1.2 to 0.8, and late small jobs from 7 to none. The giant was no quicker, and reads rose from 4.14 to 4.24. |
| shut a shard at twice another's delay | No. In the study it cut the bids' model of an overload from 94% to 89%. |
| count a whole machine for its last shard | No. In the study it gave 0.68 turns a grant against 0.62. |
| shards of their own for small jobs | Not needed, by the study. |
| **crowding by shard** | Chosen. A machine is told so if it holds tasks at a crowded shard, or waits for its answer. |
| only that, and never for the whole placer | No. A slow store makes every shard late, and idle machines, enrollments and newcomers must then be held back too. So it is crowded for all if most of the shards that have work are, or the directory. |

## Measurements

The same drill, with the study's slow writer added to both builds for the purpose. It ran in turn on four cores of a busy host, which the fleet and the servers nearly filled.
"Now" also has [quiet](quiet.md), which the study found to do nothing in so short a drill, and [calling off](calling-off.md).

| `giant-beside-small` | `525c1981` | now |
|---|---|---|
| seconds | 191, 194, 191 | 192, 202, 177 |
| late small jobs, of 72 | 3, 0, 1 | 0, 0, 0 |
| turns a grant | 1.25, 1.21, 1.25 | 1.01, 1.04, 0.90 |
| large jobs' reads a group | 4.29, 4.26, 4.25 | 4.22, 4.24, 4.06 |
| the most requests open, in thousands | 10.6, 9.6, 10.0 | 9.1, 8.0, 8.9 |
| samples in which a placer was crowded for all | 96, 96, 93 | 27, 33, 10 |

The first two runs have the scheduler of the release, and the prototype's rule for shutting a shard. The third is `c3bbd031`, with today's of both. Home and crowding by shard were not measured apart.
To repeat it on an idle host, add the sleep of 10 µs a turn, 6 a grant and 2 a bid handed back, all times a hundred, after `settle` in the gate, and divide its entries and the placers' windows by a hundred.

## What failed

The prototype shut a shard for as long as its late answer had taken, if another's mean was a quarter of its own. A shard that had not answered at all had a mean of zero, so when all were starved the quickest could be shut in favour of the slowest.
It also stayed shut after the other had run out of cards. I found both by reading, after a test with starved ledgers had once dealt nothing for a minute on an overloaded host. They were not its cause: side by side, the wait was 21 and 22 s with them, 21 and 26 s without, and 20 and 27 s before home. It grows with the host's load.
The other shard must now have been prompt meanwhile and still have cards, and a shard with nothing on its way is never shut.

## The switchboard

It had the sessions, the routes, the needs, the delays and the sweep as its own fields and methods. Each is now a type, and the switchboard is the lock and the order in which a request passes through them.
They keep one lock, since a request touches nearly all of them within a microsecond.
