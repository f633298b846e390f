# A machine allows its input a second at a time

*This still holds.*

At 128 kbit/s with groups of 1 MB, a worker of release `84cb0bb` changed placer every 25 s, started its records afresh, and finished nothing.
The placer wrote all the records at once. Buffers took them, and the answer to the next heartbeat waited behind them until the machine gave up.
The new policy makes that worse, since a machine must tell its shard every 10 s that it is there, and may have only one request open.

| option | outcome |
|---|---|
| Count any arriving byte as progress, and resume at an offset | Needed, and built. Alone, answers still wait behind all the records that were granted |
| The machine pulls each range of a record | Not built: the placer would read a large record again for each range |
| A second connection for input | Not built: it doubles a placer's connections and handshakes, and a relay's one queue serves both |
| **A credit, which the machine renews for about a second of its own link** | Chosen. It also gives the limit on the download rate, and the rate by which a machine sizes its asks |

`slow_test.go` in `internal/worker/agent` gives these. "No credit" sets `wire.FirstCredit` to 2^40.

| | no credit | credit |
|---|---|---|
| one record of 480 KiB at 128 kbit/s: new connections | 0 | 0 |
| bytes read, over the record's size before padding | 1.07 | 1.07 |
| requests that said the machine was there, of 3 due | 2 | 3 |
| a record and a module of 5.5 MB in all, over a link that breaks after each MiB: bytes read | 7.3 MB | 7.0 MB |

A break loses the piece that was under way. That is 256 KiB at most, and on a slow link no more than the credit.
A request for a record's rest must name a group that the shard has just listed for that machine, so it reads nothing new.

A machine that has not yet seen a job's records takes two tasks ([now one](model-and-real.md)), and then only what its link brings in 5 s. This keeps a slow link
from holding a task for every core. It did not move `megabyte-groups` (91.3 s before, 90.5 s after, on a loaded host), where 88% of the groups
were accepted by 54 s and the last few took the rest.
