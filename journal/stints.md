# Shedding an overload by whole machines

*This still holds.*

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

**The aim of 90% is missed.** The whole drill, in turn on a host of its own, [got 42 to 66%](earlier-figures.md#overload) at four times capacity, where the commit before got 13 to 22%.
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

## The second attempt

The rules above are the first attempt's. This is what a second look changed, at `overload-steady` scaled to two placers, with their counters read every 5 s.
The host's load was 400 to 1,000, and the placers got 50 to 90 of their 100 ms a second, so each figure here is one noisy run.

**Where the time went.** 35% was writing to machines, 18% reading them, and 8% collection. A contact costs nearly the same whatever it carries, so the rate is contacts times grants a contact.
Load 8 went from 5,900 grants a second to 700 in 40 s while the contacts stayed at 1,100 to 2,000. Five things emptied them.

| cause | rule |
|---|---|
| The overdraft was a count, at most twice what was in flight. A stall of a second or two passed it, and every machine that was then read lost its place. | It goes by the mean age of the tasks on their way. |
| A tick that was a second late held all bids, with the same result, though a crowded placer's machines wait up to 18 s. | The hold follows their patience. |
| The fleet enrolled in 40 s, so it beat in 40 s of each 80, at twice the mean rate. | The first gap is a random part of the period, and later ones are nearly all of it. |
| A machine at work wrote every 5 s, however late its answers were, so a queue once begun only grew. | It writes 9 s after its last answer, and may take 16 tasks ahead in place of 8. Lateness now makes requests fewer and fuller. |
| Dealing to the line needs no reading, and only the time after reading was judged. So machines were let in while thousands of requests lay unread. | That wait counts, and nobody is let in while it is over 0.3 s. A round is at most 256 machines a core. |

Customers' calls also fell to one a second or none, since each of their hops waited for a time slice of up to 40 goroutines. The long loops now give way every 32 machines, and calls stay at about 10.
The drill's rate is what customers see, so it had stood still for up to 20 s.

**Who is let in.** Cores take turns, and not machines, up to 16 for one. No bound on placement rests on the line, and without an overload it is first come, first served.
The drill flatters this rule: all its machines begin to wait together, so the largest come first. A fleet of equal machines gains nothing by it.

| at load 8, with each row added to the last | grants for each ms of the placers, from 30 s on |
|---|---|
| `1ee4476b`, in two runs | 22, 19 |
| the first four rules, and giving way | 27 |
| cores take turns | 38, 48 |
| the wait to be read, on top of other work on the cost of a grant | 57, where load 4 had 69 |

### On a quiet host

The whole drill, with the loads side by side. Groups a second:

| | load 2 | 4 | 8 |
|---|---|---|---|
| `1ee4476b`; the first run's host was noisy | 4,998, 6,824, 6,915 | 4,412, 6,652, 6,220 | 2,835, 4,318, 4,634 |
| all above but the wait to be read | 6,998, 7,091, 6,972 | 8,341, 9,438, **1,492** | 5,566, 6,501, 7,032 |

Load 8 gained a half, but so did the best, so it still had only 59 to 75% of that. **One run dealt next to nothing from about 20 to 45 s, and left no logs.**
A guess: scaled runs of load 4 turn away up to 800 connections a second during the upload, from idle machines whose pong took 2.5 s, and the door then closes customers' connections too.
Such machines now wait a quarter of their quiet. The stall was not reproduced, so that is not shown to be its cure.

The final rule then ran in turn with `73d01d6`, and [the manual](earlier-figures.md#overload) has the figures. At load 8 it does over three times what the release does, and more than the release's best at any load.
By this method the release keeps a third, and not the 55% that was reported, so `1ee4476b` had not regressed. The share still misses, because fuller requests raised the best rate too. None of the three runs had the stall.

### How fast to shed

The model now has heartbeats and the new agent. These are results a second from 70 to 190 s with 12,000 machines, by two seeds, with stalls of 0.5 s on average in each ten.
Seeds differ by about 100. With 6,000 machines the kept rule gets 2,404 and 2,663, so four times capacity keeps 92% and 98%.

| stints | equal machines | 2 to 8 cores |
|---|---|---|
| **64 deals, shrinking to none in a minute without a prompt delivery** | **2,200** | **2,623** |
| 32, or 128 | 2,169, 1,982 | 2,507, 2,409 |
| 64, and shorter with lateness (`experiments/stints/by-lateness.patch`) | 2,131 | 2,557 |
| 64, halving every 12 s without one (`halving.patch`) | 2,135 | 2,571 |

Shedding by lateness was expected to win. But each change of machines costs four thin requests, and most lateness is a stall that passes by itself.
Stints shrink to nothing only so that a far store can be told from a queue. While requests wait to be read there is no such doubt, and they stay at 16, or 32 s divided by that wait if that is less. Without the second bound a placer that was cut to a third of its time fell so far behind that its machines looked elsewhere.

A batch of all that a shard allows was tried first. In the simulator's seed 2030, of short tasks, a job of 900 cards was then dealt up to 1,040, and 23 runs of 42 failed. With 16, one of 12 did.

### Recovery and enrolling

One run each, at two placers. In `overload-recovery` at load 1.8, grants were back at their rate 6 s after the shortage, where `1ee4476b` took over 20 s. A minute after the restart 97% of the machines were connected, against 39%,
and grants had been back at 90% after about 50 s, **which misses the aim of 30**. That run's placers got a third more time than the old one's. In `overload-enrolling` both kept their grants, and both let in under a tenth of the crowd while the ledgers were starved.

### After a power cut

Two placers on 0.4 of a core had 19,800 machines with tasks of a minute, and every server was killed. Half of the placers' time then went on accepting connections and closing them unread.

| pause after being turned away | turned away | connected |
|---|---|---|
| up to 0.5 s, doubling to 16 s | 170,000 | half, after 70 s |
| **by the last placer's quiet: here 6 s, doubling to 45 s, and up to two time-outs count as doublings** | 37,000 | half after 25 s, 90% after 50 s, 99% after 70 s |

The second run's placers got half as much time again from the host, so the counts say more than the seconds.
A time to return that the door hands out was considered. It would fit the true backlog, but costs a write for each refusal, and never reaches those whom the kernel drops.

### Still no longer leave

Waiting machines still beat every 90 s on an open connection. A longer leave would save nothing in the first 90 s. It would change the promise that an owner is reachable for 120 s,
a new leader of the directory would take it for an outage, and balancers are asked to allow only two minutes of silence. The price is that heartbeats grow with the crowd:
they take an estimated 15% of a core for each 200,000 machines, which is the most at one placer.

### The price

- When nothing at all is delivered, machines at work are dealt to for up to 8 s more, once each.
- At a crowded placer a result that is not urgent waits up to 9 s, where it waited 5.
- A large placer's machine that is turned away once pauses up to 6 s, or 22 s after time-outs. It looks for a placer that is not crowded after 4 to 8 minutes.
- Each connection costs about half a heartbeat more, and placers see machines' cores.

## What a review changed

**Small machines starved.** With waits multiplied by cores, the model's last small machine waited 40 minutes, and the test's limit had been raised from 10 to 120. A false claim of cores cut a wait to a sixteenth.
Now cores give a head start of 150 s at most, and stints shrink from 64 to 8 as the longest wait nears nine minutes. The limit is ten again, and a new test holds the second ten minutes to it too, when no swing helps.

| results a second at four times capacity, by three seeds | minutes 0 to 3 | minutes 27 to 30 | every machine has had work by minute |
|---|---|---|---|
| cores multiply the wait | 2,057, 2,260, 2,265 | 2,502, 2,584, 2,530 | over 30, 9, 6 |
| **a head start, and stints by the longest wait** | 2,019, 2,265, 2,281 | 2,184, 2,151, 2,171 | 5, 10, 8 |

So a long overload pays 15%, some for changing machines and some for serving small ones at all. No drill runs long enough to show that: one scaled run each at load 8 gave 2,305 groups a second before, and 2,640 after.
Stints of 24 throughout had cost 4%, and left a wait of 25 minutes. In a much larger crowd stints stay at 8, and the wait grows with the line.

**The door closed customers' connections.** In `overload-recovery` at load 1.8, no call came through for 20 s after the restart. It spared only other placers, and now closes only what says that it is a machine's.
An enrollment looked like a customer's call, so machines now offer `capline-machine` beside HTTP. That the door caused the stall of 25 s is still a guess.

**Recovery has not grown slower.** The aim of 30 s was met at load 1, and the 50 s above are at load 1.8, where the placers have little time to spare for handshakes.
These are seconds until groups were accepted at 90% of their rate for good, at two placers, with the restart alone. Each is one run on a busy host, read in steps of 5 s.

| | load 1 | load 1.8 |
|---|---|---|
| `73d01d6` | 30 | 40 or more, with 82% connected after 50 |
| **now** | **15** | **45, 45**, with 94% and 86% |
| a first pause of up to 4 s for a machine that queued for a second in vain (`pause-by-queue.patch`) | 10 | over 50, and 45, with 57% and 94% |

The longer pause cut the first refusals by a third or more, but the host's share varied as much, and no gain was shown where it is needed.

**A slow or hung store** broke nothing. With every request 2 s late for 15 s, and then hung for 20 s, a job took 4.015 reads a group and no owner passed half the cap.
Keys stopped within 3 s of the hang, since they wait for the marks.

## The third attempt

**It changed no rule of the line, and the aim is still missed.** All runs were on a host at a load of 50 to 490, after [the cheaper contacts](cost-of-a-contact.md).
The whole drill, side by side, got 6,923, 11,579 and 5,761 groups a second at loads 2, 4 and 8, so load 8 kept 50%. Two more runs of load 8 alone, under a profiler, got 8,265 and 8,464.

| where load 8's capacity goes | evidence |
|---|---|
| Single placers stall | In the worst run one lost its ledgers for 30 s, and two were shunned as keepers. In the next, reading the servers' counters took 13 s. The third had no warning. **The cause was not found.** |
| Collecting | With 10,000 connections a collection takes about 75 ms of processor time, which is 3 to 8 s at a starved placer. One comes every 15 to 35 s, and they took 4 to 10% |
| Heartbeats | 11 to 15% of the requests, at two placers |
| Too many are let in at once | A placer let in 700 to 2,500 machines in 4 s, and then none for 10 to 25 s, while requests waited 2 to 4 s to be read |
| The start | Groups are accepted about 25 s after they are dealt, so the figure also counts the upload. By 15 s load 8 had been dealt 92,000 tasks, and load 4 148,000 |

These are groups a second at load 8, scaled to one placer, with jobs twice as large. Load 4 got 988 to 1,534. Like runs differ by as much as the rules do, so none was kept.

| rule | |
|---|---|
| as it is | 1,710, 1,371 |
| up to 32 records of a job are borrowed with no goroutine, in place of 8 | 1,341, 1,757, 1,184 |
| that, and cores count as soon as credit holds up the line, before any lateness | 1,041 |
| that first change, and no shorter stints while requests wait under 5 s | 1,068 |
| all three | 1,198, 1,244, 1,344 |

Counting cores sooner was expected to fill requests. But half of that fleet is at work in any case, so its machines had 6.0 cores on average in place of 5.5.

**The drill is now too short for its best load.** Load 4 has dealt nearly all of its cards by 80 s, so further gains would raise load 8's share with no better rule.
Drills that run side by side need cores of their own, since each starves its servers on the last core that it may use.
