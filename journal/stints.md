# Shedding an overload by whole machines

## The problem

At four times capacity `overload-steady` got 55% of its best rate. The placers' counters and a profile, with 79,000 machines on a busy host, showed two loops.

**Lateness made pings.** A late answer brought a ping after 1.5 s, and a late pong a try elsewhere 2.5 s later. The placers took 1,200 to 1,600 pings and turned away 800 connections a second, beside 2,000 requests.
Pongs and the door were 19% of their time, before reading.

**The rate swung.** A quarter of that drill went from 7,144 grants a second to 502 in 16 s. A newcomer's first deal is cheap, and its real load comes ten seconds later, so too many were let in.
Credit then refused every machine at work alike. That saved next to nothing, since their results still came and needed answers. Lateness lasted until nearly all had run dry, and it began again.
Besides, a shard that was over its share sent its machines to the back of the line and took newcomers in their place, so weights did little in an overload.

## The bound

Heartbeats stay. Those of 10,000 machines are 123 a second, at a placer that serves about 650 requests. Weighed by their cost, that is an estimated 14% of it at four times capacity and 7% at twice, so about 92% is the most.

## Options for the line

`crowd_test.go` models a placer that does one thing at a time and stalls now and then, with machines that gather results as the agent does. It has no heartbeats, and can carry about 1,995 results a second.
It shows the same swing. These are results a second with 10,000 machines, from 80 to 280 s, by one or two seeds. Seeds differ by up to 100.

| rule | | |
|---|---|---|
| as it was | 1,440 | |
| no machine leaves a shard for one that has a line of its own | 1,470 | weights are then lost altogether |
| that, and a second line in front for machines at work | 1,670 | all wait alike, so none runs dry |
| that, and newcomers are paced in one of three ways | 1,380 to 1,625 | |
| machines at work have a credit of their own, and one deal in 4, 8, 16 or 32 is a machine's last | 1,610, 1,710, 1,800, 1,850 | a store 2 s away is taken for a queue for good |
| that at 32, and the extra time fades in a minute with no prompt delivery | 1,675 | it ends by refusing all alike |
| **that at 32, and stints shorten in that minute** | **1,700** | |
| that, and stints shorten with lateness, with 12,000 machines from 80 to 200 s | 1,640 to 1,760, against 1,670 | within the noise |
| that, and newcomers are let in only at 0.3 s less, likewise | 1,880 | not taken, and worth a drill: real starved placers take 0.6 s with little load, and would let nobody in |

So a bid that has once had to wait does not pass the line again. The same machines go without, run dry and fall silent. One that moves for the shards' shares keeps its place.
With weights of 3 and 1 the model's shards have 10,095 and 3,282 cores, where they had 1,592 and 1,844.

## Why waiting machines keep their connections

The plan was to send them away for minutes. They go quiet instead, until their next heartbeat, which is at most 90 s off.

- Coming back costs a handshake, which is about ten heartbeats.
- A machine can be told only by a write, so the first 90 s of a shortage cost one contact with each either way. The drill measures only those.
- Its bid stands, so a lot's winner or a needed owner is dealt to at once, and the fleet is at work as soon as the shortage ends.
- The directory misses nobody. So lots, limits and holds see the same owners, and a dishonest placer has no new way to hide some.

A longer overload would gain up to that 14% from longer gaps. That needs a lease which the machine seals in its heartbeat, and a new look at every rule that counts on 120 s.

Three smaller rules went in too, and were not timed apart. Waits for a large placer are a tenth of its quiet. One with 7,000 machines asks for no pings between heartbeats.
A crowded one keeps an answer until its input is ready, where a late delivery cost a second write.

## What it gains

**The aim of 90% is missed.** The whole drill, in turn on a host of its own, [got 42 to 66%](../docs/performance.md#overload) at four times capacity, where the commit before got 13 to 22%.
That is 2,746, 3,500 and 4,203 groups a second, against 372, 773 and 1,366. At twice capacity no gain is shown. The first run of the old commit waited long for its host's processors.
`73d01d6` had 55% on another host, with one load at a time. So either that method is kinder, or overload had grown worse since, which was not tested.

The model gets 85% at four times capacity, where it got 74%. These ran scaled down to two placers, on a host with a load of over 100.

| | before | after |
|---|---|---|
| `overload-steady` at load 8, groups a second. Load 2 got 1,650 | 218, 932 | 975, 1,106, 1,162, 1,190, by two drafts of these rules |
| its pings a second, from 15 s on | up to 1,268 | up to 258 |
| at load 4 | 1,559 | 1,205, 1,375, 1,562 |
| `starved-placers`, seconds | 115 | 92 |
| `overload-recovery`, seconds after the shortage and after the restart | 7 and 15 | 7 and 13 |
| `overload-enrolling`, the worst 5 s, and seconds until it is back | 67%, 8 | 38%, 1 |
| `capacity`, µs of the servers a grant | 70, 71 | 68, 76 |

Two more pairs of `overload-enrolling` accepted as many groups in the 30 s after the crowd came, but the count stood for about 10 s in place of 5. The overdraft's longer queue at starved ledgers is the suspect.

Runs of `overload-steady` at a host load of 250 to 1,000 are left out. There the drill gave the placers from 57 to 174 ms a second, and load 8 had 1,551 and 1,743 before, and 133 after.
What is left is a slower swing. A drill's fleet enrolls within a minute, so its heartbeats come in a wave, which made deliveries later than the overdraft allows.

## The price

- An idle machine leaves a frozen placer of 10,000 machines after up to 108 s, where it took 48 s. One at work takes 18 s in place of 8 if that placer had said that it was crowded, and otherwise 4 s as before.
- In an overload, input comes up to 2 s later than it did.
- If the store moves 0.6 to 2.6 s further off during a job, the baseline learns that a minute later. Machines at work go on meanwhile, ever fewer.

## A wrong guess

`TestAnOverloadCostsOnlyTime` had begun to fail in 3 runs of 8, and the agent's pieces were suspected. A trace of the repeated keys showed machines that had restarted.
The simulator's new frail disk crashed them also in the plan that has no fault but the overload, and a machine that restarts must get its keys again. Without those crashes 33 runs of 33 passed, under the same limits.
