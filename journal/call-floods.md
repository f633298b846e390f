# Floods of calls at a ledger

*This still holds.*

## The problem
With ledgers on a third of a core, 12,000 enrollments stopped all grants for 27 s of 55. Each call was decrypted at once, on a goroutine of its own, even when its caller had left.
The shards' polls waited among them for a processor, and then behind them for an entry.

## What was built
- Calls wait in line for their cryptography, which at most half the processors do. One whose caller leaves drops out of the line.
- The shards' progress and the register's have a line of their own into the next entry.

## Measured
10,000 enrollments from 1,024 callers through two placers, with 4 processors a server, on a host with a load average of 70 to 190.

| | enrollments a second | ledgers' CPU each, µs |
|---|---|---|
| `59ac79b`, three runs | 1,985 to 3,789 | 629 to 648 |
| with the placers' line of 24, and entries spaced by 2 ms a command | 486 | 956 |
| spaced by 50 µs, with the lines above, two runs | 3,117 and 3,204 | 615 and 919 |

The spacing was meant to save writes to the store, and was harmless alone. With a bounded number of calls in flight it is a limit of 500 a second.

A profile of the leader showed no cheap gain. Three X25519 operations take 40% of its time: one opens the call, and two seal the machine's secret to its key.
The rest of HPKE takes 11%, and HTTP/2 most of the remainder. Only a change to the protocol would save one, so nothing was changed.
