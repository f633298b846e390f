# Machines' connections: bare frames, not gRPC streams

*This still holds.*

## The problem
A placer does little to a request but receive it and answer it, so the transport is most of its cost, and the edge is
most of the system's. The budget is 40 KiB for each connected machine. Early figures on even traffic put a bare frame
at 16 µs a round trip and a gRPC stream at 38, but they did not try to tune gRPC.

## What was built
`experiments/framing` has three servers behind the same TLS. Each parks requests for a 2 ms "commit" and answers in
batches. The fleet is 10,000 connections whose pace differs sixteenfold. Most hands are a few tasks and some are dozens,
and one in a hundred is of 32 KiB records.

- **frames**: package `wire`, one reading goroutine for each connection.
- **grpc**: one long bidirectional stream for each machine, with a codec that passes bytes through, so no protobuf.
- **grpc-tuned**: also no read buffer, and static windows, which stop gRPC's bandwidth pings.

Three rounds in rotation, on a 32-core host that was very busy (load average 170 to 235). Compare only within a table.

| 6,700 cycles a second (`-think 2s -for 4s`) | server µs a cycle | live KiB a connection | resident KiB |
|---|---|---|---|
| frames | 100, 92, 88 | 13 | 24 |
| grpc-tuned | 118, 114, 146 | 34 | 45 |
| grpc | 196, 145, 159 | 68 | 80 |

| 22,000 to 46,000 cycles a second (`-think 250ms -for 4s`) | server µs a cycle | live KiB a connection | resident KiB |
|---|---|---|---|
| frames | 42, 45, 44 | 16 | 31 |
| grpc-tuned | 67, 61, 69 | 39 | 53 |
| grpc | 94, 103, 107 | 76 | 90 |

## The choice
Frames. Tuning takes gRPC from twice the CPU to 1.3 to 1.5 times, which is closer than the early figures suggested, but
its resident memory stays over the budget before the placer has stored anything of its own. The price is a frame
reader, a liveness probe and flow control of our own. A real placer with 6,563 working machines held 13 KiB of heap and
stack for each, and its private memory peaked at 28 KiB for each, upload buffers included.

The reading goroutine has since gone too: see `speed.md`.

## No goroutine for writing
Answers arrive in batches, on the goroutine of a ledger link, and one slow reader must not hold up its batch. A writing
goroutine for each connection would cost a stack and a wake-up for every answer. Instead the socket under TLS never
blocks: it offers the kernel the bytes once, and what is left goes to a backlog with a goroutine of its own, for as long
as there is one. Backlogs share a budget. A stalled reader is dropped after 30 s, or after 1 s when half the budget is used.

## Where a placer's time goes
In the `capacity` drill the profile is flat: 45% is system calls, mostly the one write of each cycle, and no function
of the lottery or the routing reaches 1%. So the gains came from making fewer calls:

| change | effect, on the busy host |
|---|---|
| fewer moves between shards (see `lottery.md`) | 1.63 to 1.37 million requests for the same 4.18 million grants |
| 2 ms between writes to a ledger | at about 3,000 requests a second, in three side-by-side pairs: placer 161/120/138 to 147/108/129 µs a grant, ledgers 299/209/271 to 280/194/257, median wait about 1 ms longer |
| large hands read and sent in helpings, and one write for 256 KiB in place of sixteen | `real-sizes`: 371 to 425 µs a grant before (four runs), 287 and 344 after; peak private memory 1,387 to 1,652 MiB before, 1,028 and 1,176 after |
| **rejected:** four scheduler threads in place of 32 | 20% less placer CPU at light load in all three pairs, but a longer p99 in each, and no gain in one pair on `capacity` (8.6 µs with four, 7.1 with 32) |

The largest gain was not made here. Once the ledger sized hands by the time that machines say they worked, `capacity`
took 450,000 requests, and placers fell from about 20 µs a grant to about 7.

## Leaving a placer
A machine pings a placer that has been silent for 1 s while it owes an answer, or 5 s while the machine is parked, and
leaves 2.5 s later. That patience doubles while connections keep timing out, so a fleet does not worsen an overload.
A placer that has lost the ledgers says so and keeps its connections. If it closed them, an outage of all ledgers would
become a standing storm of handshakes.

With 39,346 machines and a load average of 250, all six placers were killed and started again, and every machine was
back about 10 s after the restart. A paused placer's 7,800 machines were 96% gone within about 6 s.

Two first guesses were wrong:
- Machines left a lively placer after 10 s without their records. On a slow S3 store that made a collapse: each left,
  asked again elsewhere, and the store worked for connections that had gone. Reads now end with their connection,
  and machines wait 40 s for records.
- Machines stayed wherever they had fled to, so that paused placer had no machines after it resumed. A machine now goes back
  to its first choice. Ten minutes proved too long to wait for that: see `even-placers.md`.
