# Drills with real cores, links and a slow store

*This still holds.*

Every earlier drill gave a machine one core, no delay and no limit on its link, so its figures described no real fleet.
Figures here are from one 32-core host that was shared with other heavy work (load average 50 to 650). Counts, sizes and
ratios are sound. Times and CPU times are upper bounds.

## Does a simulated machine behave like a real one?
`experiments/real-links` runs one job twice: on four simulated machines of three cores, and on four `capline worker`
processes behind a relay that shares no code with the drill's links and moves bytes packet by packet.
Each trial has another limit. Three pairs of runs each, at commit `e11bd71`:

| limit | link | simulated, s | real, s | ratio |
|---|---|---|---|---|
| delay | 600 ms | 13.2, 12.8, 13.6 | 13.7, 13.4, 13.0 | 0.95 to 1.05 |
| download | 4 Mbit/s down | 35.1, 34.5, 33.8 | 34.1, 34.0, 33.8 | 1.00 to 1.03 |
| upload | 0.2 Mbit/s up | 23.1, 23.3, 23.2 | 23.2, 23.0, 23.2 | 1.00 to 1.01 |
| cores | 120 ms, `--cost 2000` | 34.7, 78.5, 34.7 | 34.9, 78.3, 34.6 | 0.99 to 1.00 |

In the last row the simulated machine sleeps for each KB as long as the real workers say that they computed, so the row
tests how tasks overlap with each other and with the link, and not the speed of a core. Its times follow the host's load.
The first attempt timed the classifier beforehand and gave 0.69, with the real workers competing for a busy host.

Neither side has loss, jitter or TCP's slow start. The host's kernel had no `netem` to compare with.

## How bytes are held back
A relay for each machine would double the sockets and add two system calls to every message. So a link is a wrapper under
the agent's TLS: one goroutine notes when bytes arrive, and one timer each way releases them. A quiet connection holds 1 KiB.
Sleeping inside `Read` needs no goroutine, but cannot see what arrives during the sleep, and so charges the delay twice. Neither alternative was built.

In a 12 s profile of a slice of 4,600 machines the links took 13% of the samples, system calls included. The Go scheduler
took 20%, and most of the rest was the real agent: opening groups, the function and TLS. A machine with no delay and no rate skips the wrapper.

| `real-fleet` at `e11bd71`, with the scheduler of release `84cb0bb` | |
|---|---|
| time, ideal and floor | 439.0 s, 176.9 s, 188.7 s |
| cores busy, of 239,448 | 27% |
| CPU a grant | 220 µs at ledgers, 104 at placers, 332 in the fleet |
| the fleet's cost | 4.6 cores, and nine processes of at most 735 MiB |

On `real-bytes` the fleet is one process, which took one core and peaked at 4.7 GiB. The documents are windows on one text
of 32 MiB, and their packs lie on disk.

## Keys that nobody read
A machine that vanished, or hung up on a placer, used to drop the replies in its socket unrecorded. A ledger that sent a key
without charging it would have gone unseen in just the cases where that is most likely. Recording at the ledger would trust
the thing under test. So a drill's connection now hangs up only its own direction, and the agent opens whatever still comes.
`churn` has 2,512 such keys among 335,390 grants, and `laptops` 562 among 379,701.

## The store
An outside S3 server would have to be installed, and needs a proxy in front for the delay and the counts. The front is some
380 lines, and passes the same contract tests as SeaweedFS and the folder. It does not sync its files, so its delay is the stated one and not the disk's.

Before ledgers kept a mark in the store, `all-ledgers-rolled-back` found 1,044 results that vanished and 6,982 keys with no charge.
With the mark the job is held and says why.

## Lies of a fixed length
A lie used to be the truth with 32 labels added, which the ledger now refuses for its length. A random lie of the right length
would match another by chance on a group of one document, and the drill would blame the ledger for accepting it.
So the lies on each task are numbered across the fleet.

## The shuffle
Customers shuffle their groups in secret, but a machine must know how long a group takes. Sending each job's order to every
slice would cost 4 bytes a group a slice. The drill instead lays its input out in the order that the shuffle undoes.
