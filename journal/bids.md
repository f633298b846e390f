# Bids that wait at the placer

*This still holds.*

## The problem

In `59ac79b` a machine's demand stayed on the machine, a round trip away. Twelve mechanisms told it whether to ask: wakes, calls, invitations, rests, seats, walk-ins, bounces and more.
On a tenth of `real-fleet` only 27% of turns both reported and drew, and 24% did nothing. All went through the log. At the end of their jobs 400,000 machines made 470,000 requests a second, most to be told to rest.

## Options

| option | why not |
|---|---|
| Keep wakes, and add flow control | A prototype did that, and is the yardstick in [flow-control.md](flow-control.md). It ends the collapse, but leaves the storm at the end of jobs and the cost of a grant. |
| A bid that stands at one shard's leader | Not built. A large owner's allowance spreads it over every job, and a small job needs owners who stand elsewhere. |
| **A bid that stands at the placer, and that any shard can open** | Chosen. |

The plan was to land flow control on the old protocol first, and bids after. They were built together, since credit is one test at the head of a line of bids, where the prototype had to thread it through the whole lottery.
So the comparison is with the release and the prototype, and not with a finished first step. The lottery is in the history at `59ac79b`, and [lottery.md](lottery.md) describes it.

## What was decided on the way

**One counter, and not two.** The design gave bids a counter of their own in the kernel. But if every request carries a new bid, one rising number serves both, and the kernel's rule stays as it was.
It also gives for nothing that a letter voids older bids at its shard, which is how a machine that reconnects disarms its last placer.

**A bid has a number for each task.** Three ways to let one bid be dealt to more than once were weighed, since a partial deal, or a call to a busy machine, would otherwise cost a round trip to the machine.

| scheme | what a dishonest placer can draw at one shard with a bid for *n* |
|---|---|
| a fixed count of uses, such as eight | 8 *n* |
| the placer states how much is taken, and each deal spends one number | *n*(*n* + 1)/2 |
| **the same, but a deal spends a number for each task** | *n*, and one urgent task |

**A deal and a newer bid can cross.** The bid says how many tasks the machine had seen, and the placer counts those on their way against it, as a window of credit does.

**A letter and a bid share a turn only if they bear one number.** Otherwise a placer could pair an old letter with a new bid, and an old failure would close a task that the machine had taken up again.

**Old bids are refused with no clock.** Comparing a shard's clock with the directory's would let one wrong clock stop all dealing. A gate instead remembers the newest date that it saw ten minutes ago.
Dates carry a MAC, or one machine could make all others old.

**The lottery went.** It gave each owner one chance, whatever its machines, because arriving first once won a card. The allowance has bounded that since the window came, so a plain line serves.

**Machines stay at their shard.** The first version let a machine stay only if nobody was in line and its shard had no more than 1.1 times the least load of any other. With 24 shards the least is always well under,
so machines spread over all of them: on 400,000 machines the ledgers took 200,000 to 400,000 turns a second for 320,000 grants. It now compares with the mean, and may overdraw the credit.

**A large owner's machines come one at a time.** On that run 50,000 bids a second were handed back, nearly all from 60,000 machines of 150 owners, each tried at 24 shards every 30 s.
Each counted for 30 or more tasks against the credit, and so kept out bids that would have been dealt to. A bid that was handed back now counts for one, and an owner's machines take turns.

## What failed

- **A call was missed by an owner that connected after it.** The placer kept only the calls of owners that it had, and the shard had no reason to send the same list again. The simulator's recruits found it.
- **Stalls of 10 s that were not there.** The drill took a further card to have existed since the request that got it, which was true while a request lasted one round trip. A bid may stand for minutes. Further cards now start no wait.
- **Holding for each shard's sake.** With instant tasks a machine topped up to 128 at each of six shards. On a starved host 3.4 million tasks were out at once, and all were late. It now asks for at most 32 a core in all.
- **A result that waits is taken for late.** Combines' results were gathered for 5 s like any other, and each copy of one costs 64 reads. They now leave at once.

## The price

A machine that is frozen or unplugged is dealt its standing bid in vain. The design would have a shard take only recent bids on a tight budget. That was not built.
`docs/performance.md` has `laptops`, `churn` and `pause-storm` beside the release's.

The end of `pause-storm` has another cause: a machine of one core takes several of its owner's combines while its siblings stand idle. Counting its wait for a core against it gave 154 and 140 s, against 160 and 143,
on a busy host, and made a fleet that slips miss its time in the policy's tests. It was not kept.
