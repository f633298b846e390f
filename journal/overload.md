# An overload that kept itself going

*This still holds.*

## The problem
`many-hosts-tenfold` asks for about 200,000 one-task grants a second from 403,408 machines. Confined to 20 cores of one host, with its fleet and 40 placers,
it has about half of the processor time that it needs. That should cost a factor of two. Instead the rate peaked near 30,000 grants a second and
then fell, to 4,000 after 170 s, with every core busy. The run was stopped there, at 0.8% done.

The logs and a profile gave the loop:

1. A placer that was short of processor time read its ledgers' pulses late, decided that it was cut off, and told its machines. 39 such
   announcements were logged.
2. Its 10,000 machines hung up within 300 ms and dialled other placers. Others left because a ping went unanswered for 2.5 s.
3. Those placers started a goroutine for each handshake, up to 8,192, and Go's scheduler ran them ahead of the links' readers. A third of a placer's
   time went on handshakes, and a further fifth on collecting garbage. So they too decided that they were cut off.

The run on separate machines had shown the same storm. [Faster back-off](even-placers.md) was meant to be its cure, and was in this build. It slows a storm down,
and the machines are still without connections.

## Options
| option | verdict |
|---|---|
| longer time-outs | not built: it moves the edge and slows every real fail-over |
| **a machine keeps its connection until a fit placer gives it another** | chosen. The move already existed, for slow stores. A refusal costs no cryptography at the placer |
| **a placer is unfit for 2 s after an answer, or its own clock, is a second late** | chosen, or overloaded placers would accept each other's machines. Fitness runs out by itself, since a starved process cannot withdraw it |
| **four handshakes compute at once, and one that has waited a second is dropped** | chosen. It also protects a placer from released workers, and from a fleet that starts all at once |
| **time that a link's reader spends delivering is not the ledger's silence** | chosen |

They went in together and were not timed apart. On the same 20 cores the drill then ran at a steady 100,000 grants a second, ended at 338 s, about 20 s after its last fresh card, and kept every promise.
At 100 s, 38 of the 40 placers held 9,771 to 10,450 machines, 20 called themselves unfit, and the "cut off" announcement had been made five times.

## The price
A machine whose placer is frozen while all the others are unfit waits about a minute, where it waited 3.5 s. A placer that dies resets its connections, and its machines
still leave at once for any other.
