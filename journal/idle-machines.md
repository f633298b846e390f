# The idle machines are the bad ones

*Replaced by [policy.md](policy.md).*

## The problem
The known defect was a tiny job that was slow when liars read it first. Drills written to reproduce it found worse. A machine that fails, lies or hoards is
done at once, so while the honest ones work on another job it is the only kind that asks. Every earlier drill had given a new job an idle fleet, or too few bad owners to matter.

| drill on real processes, one run each | edition 2 | edition 3 |
|---|---|---|
| `idle-failers`: 6% of the owners fail, and three jobs of 100 groups come after 1 s | all three held as broken within 1 s | finished, 5.7 reads a group |
| `idle-liars`: a sixth lie, six jobs of 1 to 20 groups | finished without results for 5 groups | finished whole |
| the same with hoarders | without results for 7 groups | finished whole |
| a third fail, six jobs at once | five held | finished |
| a ninth lie, two jobs of 600 groups | both held, after 17 reads a group | finished, 6.4 and 6.7 |
| 19 owners lie, 20 groups of 15 s beside another job | 94 s, 14 reads a group | 74 s, 10 |

## Five causes, and the rule for each
1. **The hold counted a job's readers, not the fleet.** Sixteen failures among its first 30 readers were "most". Unproven machines' faults now hold a job
   only when two thirds of the owners online have been heard, or after two minutes. Going by those seen in the last day, as at first, a broken job on a fleet that was half
   switched off ran for the whole two minutes, with 2,800 reads against 300, and benched the fleet for the next job.
2. **One clean hand made a machine proven, and a liar's hands all look clean.** A troubled task was kept for proven machines, which meant for the liars,
   and honest newcomers were turned away. That was the slow tiny job. Proof now takes a result that matched another's, and only machines with strikes are turned away.
3. **Each lie drew the [lots](steering.md) again.** The liars among the guests came at once, and each voided the honest guests' invitations. While most owners have
   yet to read the job, a task on its fifth reader now gives the first guests 2 s, doubling with each reader, and cards that are put back meanwhile wait.
4. **In a deck too large for lots, nothing slowed a liar.** An answer that differs from two others now benches a machine [for that job](given-back.md), while the fleet is awaited.
   Benching for all jobs had been rejected, since a careless function would bench everyone.
5. **Combines have a small deck of their own inside a large job,** and the owners who had read least drew it first. Sixty liars gave one 24 readers in 2 s.
   Cards now go back into a large deck only after the same doubling wait, which costs nothing while there is other work.

Simulated, with the honest machines away for the first 10 to 30 s. Seconds and reads a group are means of 8 seeds, and holds were resumed:

| groups, bad owners | edition 2 | edition 3 |
|---|---|---|
| 1, 100 liars | given up in all seeds | 33 s, 12.6 |
| 20, 100 that fail | held, and groups given up, in all | 17 s, 8.4 |
| 20, 100 hoarders | 17 s, 16.0 | 17 s, 8.5 |
| 20 of 15 s, 19 liars | 87 s, 14.7 | 62 s, 10.1 |
| the same, the honest busy on the same shard | 61 s, 18.1 | 73 s, 7.9 |
| 3,000, 60 liars | held, and groups given up, in all | 27 s, 8.1 |

Rule 4 first benched the honest too, who disagree with the liars before them: four of them took 36 s in place of 23. It now spares a machine that has matched a result,
and an owner who has read under half the mean. Rule 3 first applied to every job, and large ones then waited a minute for guests who were benched.
It then went by the owners who had reported, and poison tasks, which nobody reports on, failed 3 of the simulator's 3,000 seeds by taking minutes to be given up.

## A fleet in which everyone slips
`everyone-slips` took 60 s where the ideal is 5, and now takes 16. Three things were behind that and its like.

- **The lift came late.** It goes by the least that a job may need, which credited every unanswered attempt as a free retry, even after the task was settled.
- **The whole fleet was benched.** A failure costs five goodwill once it is refuted, and a result earned one. A matching result now earns four more.
- **A split left one owner to redo 64 parts,** one at a time and with no retry while it kept going. That grace now ends after 3 s.
  The parts also inherited the whole's faults and its doubled patience, which gave up sound parts in 5 of 48 seeds, and made others wait 8 s.

| simulated, 2,000 machines that fail 30% of their tasks | seconds | |
|---|---|---|
| edition 2 | 351 | |
| a count of merit that limits the bench to 1 s | 83 | a fleet that worked and then broke gave up sound tasks in 79 of 100 seeds |
| a matching result halves the strikes | 362 | refutations arrive while the machine is benched |
| **a matching result earns goodwill** | 51, and 44 with the later rules | a class that lies half of the time costs 4.51 reads a group, against 4.46 |

Inviting only owners with room, and passing on a benched guest's invitation, were built and dropped: neither moved most fleets by more than their seeds did.
The first came back for [the rare fleet that it does move](simulator.md#twenty-thousand-seeds-of-edition-3).

## The price, and what remains
- On a shard with no proven machines, a broken function is held later. On 1,000 fresh owners, five jobs had 700 to 1,200 attempts each, against 80 to 740.
  Small jobs that never agree had 19 to 24 reads a group, against 14 or 15.
- A small job's poison task may wait a minute for an absent guest. With a quarter of 1,300 owners gone unnoticed, 30 such tasks took 1 to 3 minutes to be given up, against 4 s.
- If the honest machines stay away for over two minutes, failures still hold a sound job. So do quick machines that are half of the fleet and fail 60% of their tasks.
- After a lie, a task's producer and checker run one after the other. Dealing both at once would save one task's time, and change the audit's count of cards.
- A job whose whole first wave vanishes has no times to go by, and waits 90 s plus the function's limit.
- Owners who vanish count as reachable for 120 s, so a job that needs their half of the cap waits that long for its lift.

## A cluster with no machines

With 400,000 idle machines, 32 placers used 2.8 cores, and 1.7 of that with no machine at all. A profile showed next to no code of ours, since the cost is in waking:
each placer has 31 links to keepers and 12 to ledgers, and each link had timers of its own.

| 32 placers and 12 ledgers on one busy host, one run each | placers' cores | switches of thread a second, each | ledgers' cores |
|---|---|---|---|
| a timer for each link, and an idle keeper pinged every second | 0.90 | 796 | 1.26 |
| timers that keep to one beat of the wall clock, and an idle keeper left to its pulses | 0.40 | 278 | 0.64 |

Letting an idle link fall silent altogether would save more. But a starved keeper cannot know that a ping waits for it, so it would be dropped at a job's first loan, and lateness would make work.

## 400,000 idle machines

The fleet of `many-hosts-real-tenfold`, its 12 ledgers and 32 placers and an S3 store ran on one host of 32 cores, with one small job at the start and one after 300 s.
From about a minute after the first, and for 90 s, the placers used 2.06 cores at `23c00a0`, and the ledgers 3.3. An earlier run, on a host at a load of 235, gave 2.17 and 2.6.
**The aim of 2 is missed, by little.** Loopback costs less than the tunnels that gave 2.8, so that is no measure of a gain.

A profile of the next 20 s had only 1.2 cores, and system calls were 47% of it. Reading machines took 22%, the ledgers' answers 20%, writing to ledgers 16% and Go's scheduler 21%. Links between placers were under 4%.
So what is left is an estimated 6,700 heartbeats a second, each of which is two reads and two writes: with no job there are no rounds in which to gather them.
