# A call passes over a placer that does not acknowledge it

*This still holds.*

## The problem

A frozen placer still accepts TCP connections, so a call to it waited out its first time-out of 8 s. The console gives a call 3 s of patience,
which was then spent, and the other placer was never asked. Each login also chose its placer afresh.

With one of two placers stopped by `SIGSTOP`, on one machine:

| | `59ac79b` | now |
|---|---|---|
| 16 logins to the console | 8 fail, each after 8.0 s | none fails |
| 8 runs of `capline jobs` | 4 take 8.1 s | 3 take 1.1 s |

The console had begun on the live placer in that run. Its test freezes each placer in turn, so that one of them holds its connections.

## The options

Only the last was built.

| option | why not |
|---|---|
| more patience in the console | Every client still loses 8 s, and any with little patience still fails |
| a shorter time-out, or a second copy of the call after a second | A ledger may rightly take 5 s, and far longer for a submit. Every slow call would be sent twice, just when the ledgers are behind |
| probe the placer on a second connection | A handshake for each slow call, at a placer that may be crowded |
| **the placer answers `102 Processing` as a call arrives** | |

Silence is then evidence against the placer alone, and a slow ledger causes no repeat. It costs one small write a call, and earlier programs ignore it.

- A placer has 1 s, or four times what the last one took. After two silent ones in a row the wait doubles, since a machine 700 ms away needs 2.1 s for its first answer.
- A placer can also freeze after it has acknowledged. That still costs 8 s, but the first 8 s lost to silence do not count against patience, so the call goes on to another.
- Enrollment keeps the long wait. A whole fleet enrolls at once, and handshakes that are late would then make more handshakes.
- The console's visitors share one route, so only the first of them pays the second.
