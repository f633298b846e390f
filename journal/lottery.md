# Who draws next: parking, the lottery and seats

*Replaced by [bids.md](bids.md).*

## The problem
Three needs pull against each other. Idle machines must not poll, since 40,000 of them would cost more than the work.
They must not wait either: a new job should have the whole fleet at once, and a last card should find one of the few
owners who may take it. And no owner may steer the order, because near the end of a job whoever draws next can guess
what it will get.

## Parking and waking
A shard publishes how many cards it has. Each placer wakes parked machines at random for its share of them. A machine that
walks in unbidden, even with a report, draws only if nobody who might take a card is parked. A turn lasts one second, so it
cannot be saved for a better deck.

`BenchmarkWakingAFleet` opens a job over one placer with 7,000 parked machines, in one process with a stand-in ledger.
All 7,000 keys were out in 158, 168 and 172 ms, at a load average of 90.

**Finding the last owner.** The placer cannot know who is dry until it asks. Waking one machine at a time could take
thousands of round trips, and waking all costs a request from each for every card. Instead each dry answer wakes four
more. In the test, the one machine in 7,000 that may take a card is found within 8 round trips on all 20 seeds.
Machines that do not answer a wake are replaced in the same way, doubling.

**Stale marks.** "Spent" holds until the shard's epoch changes, but the bulletin with the new epoch can overtake an answer
from the old one. Marking the owner under the current epoch would then strand it. A mark therefore names the epoch that was
known when the ask *left*. As a last defence, all marks are dropped when cards lie undealt for 10 s, and a parked machine
parks again with every liveness probe. A seeded test makes calls in random order and checks that no machine is left asleep.

## One chance for each enrollment
The first version gave each parked machine one chance. But an invitation admits any number of machines, so chances could be
bought: 2,000 machines beside nine single ones would get 99.6% of the last cards. Now each enrollment has one, and the test
holds that owner to 9 to 11%. Two rejection samplers take turns, so that a draw stays cheap both when giants fill the pool
and when most owners are dry. A connection has no chance at all until the ledger has answered it under its claimed numbers.

What is left: placers do not confer, so an owner with machines at every placer has a chance at each. And when so many are
dry that several are woken for one card, the quickest of those chosen wins.

## Seats, not a fresh choice for every hand
The plan was to pick each next shard at random by weight. A machine that changes shards needs two requests, one to report
and one to ask, so with six shards five cycles in six would cost double. That was not built. A machine keeps its seat, and is
moved only while its shard has more than its share of the placer's machines and another has less. The move is decided when
the machine reports, so a new job gets the next machines that finish, and not those of a hand later.

Counted at one placer in `capacity` (fifty jobs that open and end within 20 s):

| rule | asks that only reported | asks that got a hand |
|---|---|---|
| move whenever one machine is out of balance | 71,890 | 162,103 |
| move at once below 3/4 or above 4/3 of the share, and otherwise by chance, over about two hands | 24,811 | 164,985 |

The second row includes a correction. Bulletins first carried a share of *requests*, which depends on how long hands take and
so changed all the time. Seats need a share of the *fleet*, which is the sum of the jobs' weights. A wider dead band,
with half the share as its edge, failed the test that holds shares to one percentage point.
