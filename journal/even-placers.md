# Keeping placers evenly loaded, and inside their open files

*This still holds.*

## The problem
In the run of 403,408 machines (`many-machines.md`), placers reached 19,926 connections against a mean of 13,400. They ran out of
files, and so could not reach the blob store either.

## A wrong guess, and what the counters showed
Ten of the thirty placers had a slow store, and 403,408 over the other twenty is 20,170. That fitted so well that we nearly stopped there.
But each placer had logged its count of machines every second:

| seconds from the placers' start | machines at a placer |
|---|---|
| 50 | 12,810 to 13,207: a random first choice is even enough |
| 85 to 160 | mostly 3,500 to 9,000, at **every** placer |
| 220 | 4,162 to 19,608, and it stayed about so |

Placers on one host ended with like counts, whatever their store. So two thirds of the fleet had timed out when the hosts saturated, spent two
minutes in a storm of handshakes, and settled wherever one first succeeded. There were two causes:

- **Patience doubled only once every placer had been tried.** With three placers that is 7.5 s, and with thirty it is 75 s. It now doubles at
  every third timeout, however many placers there are, and halves again at each prompt heartbeat.
- **A machine stayed ten minutes where it had fled.** Going home meant dropping a good connection on a guess, so it had to be rare.

The first fix proved [not to be enough](overload.md).

## Moving without a guess
A machine now keeps its connection while it dials another, so it can try home after 20 s. It offers a second ALPN name that means "only if you are
fit". A placer that is cut off, or whose store is slow, refuses at the first message, before any cryptography. The same move serves a machine whose
input is late. Before, it waited out the placer's 30 s limit on a read four times over.

| how to tell one slow store from a store that is slow for all | verdict |
|---|---|
| leave after a fixed time | tried earlier: it collapses (`machine-connections.md`) |
| ask a second placer as well, and take the first | not built: it doubles the reads just when the store is short |
| a new frame that asks for a placer's health | not built: each "no" costs a whole handshake, and released placers close on it |
| **the placer refuses the handshake** | a "no" is one read and one write, a "yes" is the new connection, and released placers ignore the name |

A placer calls itself unfit after 1 s, and no machine looks before 2 s. So when the store is slow for all, nobody moves.

The first version could move for ever: a hand that takes 10 s to read does not make a busy placer unfit, and each move cancelled the read.
The wait now doubles for each hand.

Placers could instead shed machines down to the mean, which would also move released workers. That needs the mean in the link protocol,
and a machine that is shed cannot be told where to go. Released workers therefore still take ten minutes to go home.

## The limit
A placer keeps 1,280 files for itself: 128 hands read 8 records each at once, and the rest is for loads, uploads and links. Past the remainder it closes
connections as it accepts them. Machines are refused 5% earlier, by their ALPN name, so a full placer still serves customers.
