# Naming a placer that is down

*This still holds.*

## The problem
Placers are stateless and can be copied at will, so nothing listed them. A ledger counted its links, and with one of two placers killed
`cluster status` still called the cluster whole.

## Options
Only the last was built.

| design | verdict |
|---|---|
| probe the addresses in the operator's token | `cluster status --config` has no token, and one DNS name or balancer hides any number of placers. |
| list placers in the replicated layout | Adding one would need a command and a quorum, and health must work without a quorum. |
| use the roll by which placers share caches | It goes to one ledger, forgets after 10 s, and is off with a folder for a store. |
| **each ledger remembers who has linked to it** | Needs no quorum and no config. The list is a file in the data folder, so a restart does not heal the report. |

A placer keeps one call open at each ledger that it has a link to, renewed every 2 s. A death breaks the call at once, and a freeze shows as a call that
is not renewed. The placer gives only its port, so an untrusted one cannot put words in the operator's terminal. It is down only if no ledger has it,
so a placer that ledgers see at different addresses raises no alarm.

The list never expires, because a report that heals with time is the fault that this mends. The price is `cluster forget` when a placer dies for good. One that is stopped signs off.

## Measured
One drill of 100,000 groups on 4,329 machines and 3 placers, on one busy host, with `cluster status` run 391 times:

| fault | named after | cleared, after the repair |
|---|---|---|
| killed | 0.04 s | 0.15 s |
| frozen | 4.2 s | 0.13 s |
| cut off | 3.1 s | 0.08 s |

No other placer was named, but for one poll just after all ledgers had restarted, when none had linked again.

## Limits
A placer that has never started is not missed. Neither is one that reaches the ledgers while volunteers cannot reach it.
