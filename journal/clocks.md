# Telling the time by most ledgers

*This still holds.*

## The problem
A ledger whose clock was 30 days ahead for 8 s led the directory, and cancelled uploads as a week old. One that was two days behind issued tickets
and certificates that had already expired, and the status blamed the others. Deadlines were safe, since they use the monotonic clock.

Four things go by the date: notes of uploads, tickets, certificates, and how long an owner has been away. Each can go wrong twice,
when it is stamped and when it is judged. A note that a slow clock stamped is later removed by a right one.

## Options
Only the last was built. The others fail in the case named.

| option | verdict |
|---|---|
| a ledger with a wrong clock gives way | Needed, but too late: it can win an election and lead for 0.3 s, and a new leader sweeps at once |
| count a week on the leader's monotonic clock | Every change of leader starts the week again, and tickets and certificates need a date |
| the store's times of modification | A folder's are the writer's clock, and the interface has none |
| **the middle of the ledgers' clocks** | Built |

Each ledger asks the others every 5 s, and runs their answers on by its monotonic clock. So it sees at once when its own is set.
With an even number of clocks the time is a span, between the middle two. Stamps take its end and judgments its start. One wrong clock then never
makes a thing seem older, even with only two ledgers up, and that needs no tolerance. The hour's tolerance decides only who gives way and is named.

A ledger that started two days ahead refused its peers' certificates, and so could not learn that it was wrong. Ledgers now ask no date of each other.
Each holds the authority's key, so that date protected nothing.

Giving way is the same mechanism as for a slow ledger, with a second cause.

## Tested
In the simulator one ledger's clock is 2 or 30 days off. With the sweep put back on the leader's own clock, seed 37 lost an upload.

`TestOneLedgerWithAWrongClock` sets a real ledger's clock while it runs. It builds the program with `time.Now` patched by `-overlay`, so TLS sees the wrong date too,
and servers need no switch. That build takes about 50 s on four cores, and is then cached. Setting only the ledger's own `Wall` would miss whatever reads the date elsewhere.
Freezing the leader while its clock was set showed nothing on `59ac79b`: it could not reconnect, so it never led. The test stops the leader, and lets it hand over.
Today's leader passes over a ledger with a wrong clock, so it is the simulator that makes one sweep.

Restarts were tried once. A ledger that restarted 30 or 2 days ahead, or 2 behind, led nothing
and was named, while a job ran and an upload was kept. One that is behind gets its placers back within 10 s, when it renews its certificate.

## What is left
Most clocks wrong together are believed, [but for uploads' ages](bugs/ledgers/k16.md).
