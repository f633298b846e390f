# The shard's clock, one hand per machine, and benching

*Replaced by [kernel.md](kernel.md) and [policy.md](policy.md).*

## Time that only counts while the shard serves
A retry spends budget for good, so no outage on our side may make volunteers' work look late. Timestamps in the log
would do just that after a failover, a restart, a dead blob store or a jump of the leader's clock. Each entry instead
carries the time *served* since the last one, on the leader's monotonic clock. It is zero across a change of leader,
while no placer is connected and while the blob store is down. Wall time is carried too, but only shown to people.

The alternative for a dead blob store was to let a resend extend the deadline. We rejected it: a hoarder could then keep
a task for ever by asking for it again.

All arithmetic in the core is in integers. Go may fuse a multiply and an add on arm64 and not on amd64, and replicas
on different processors would then size a hand differently and diverge.

## Deadlines belong to hands
A deadline per attempt would add 8 bytes to each of 60 million attempts, and a heap operation to each grant. A machine
holds one hand per shard, so the deadline is one number per machine, in a table that is swept ten times a second.
It is worked out only when the earliest possible deadline has passed, from what is known of the job by then. The first
hands to come back are the fastest, so a deadline fixed at dealing would have marked most of the first wave overdue.

## What a new sequence number means
A machine that asks again without reporting its hand could be sent the same hand, or be taken to have given it up.
Resending bounds its keys best, but leaves the task with a hoarder until it is overdue, and lets it spin through the log
at no cost. So a new number disowns the rest and earns a strike. Honest machines never do this: every reply lists the
whole open hand, a rebooted machine asks with a spent number, and two clones share one sequence and so one hand.
A machine that asks twenty times a second for five minutes gets at most 8 groups.

## Benching
A failure may be the function's fault, and proof that it was not comes only when the task's other card is drawn, which
with uniform draws is on average a third of the job later. Waiting for proof lets a broken machine burn its owner's
whole limit. So a failure benches at once but briefly (250 ms, doubling), and a clean hand earns the strike back. Lies
are proven late by nature, and a liar's hands all look clean, so those strikes fade only every 5 s.

We first meant to give a task up after 5 faults. Worked through, a fleet with 10% liars would give up about one sound
task in 18,000. The bound is 11 faults, which makes that about one in 65,000 with 30% liars before any benching.
A job is held early when over half of what was *dealt* has failed, for over half of its owners. Counting against what
was *reported* would hold every job at its start, since broken machines answer first.

## What the drills and the simulator did to that
Each of these was found by a failing run, and each has a test in `internal/migrate/shard`.

1. **2% of broken machines ended a sound task** in `server-faults`. The odds above assume that a card goes to a random machine. At a job's end it
   goes to an idle one, and the idle ones are the broken ones. Now only faults on machines that have done good work count towards
   the 11, and a task that keeps going wrong waits for such machines while any could take it.
2. **A damaged pack ended its groups in 45 s**, because every reader went overdue and each retry came a second later. The wait now doubles with each unanswered attempt.
3. **One customer's function benched the fleet for all.** With 4% poison tasks most large hands held a failure, every machine was
   benched for minutes, and the job's limit lifted for want of owners. Two repairs failed: not striking for a job known to be broken, and not
   striking for a task that had failed before. Both let a fleet that really had broken end sound tasks, since its owners still counted as
   headroom and so the limit never lifted for the good ones. What works is to strike gently at first, and hard when the same task is later accepted from others.
4. That repair would in turn have benched a fleet in which every machine slips now and then, so a machine earns goodwill for each result, and is struck only when its
   offences outrun that. A fleet with 6% of attempts going wrong now finishes within one and a half times a clean one's time, plus 20 s.

## Cost
`BenchmarkApply` replays a whole reference job (40,000 machines), on a host that was busy with other work:

| hands | follower, µs a grant | leader |
|---|---|---|
| one task | 1.5 | 1.8 |
| about ten | 1.1 | 1.4 |

Half of that was four cache misses: the card, the task, the other report's bytes, and the machine's session. The next draws
can be foreseen from the seed, and turns come in batches, so both are now fetched ahead in tight loops that let the misses overlap.
Run side by side, 1.37, 1.71, 1.15 and 1.37 µs became 1.01, 1.27, 0.62 and 1.07.
