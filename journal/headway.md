# A transfer is judged by its progress

*This still holds.*

## The problem

Each of these limits was sound for the store that it was written beside, and on a slower one kept a finished job from ever giving its results.

| limit in `73d01d6` | broken by | the whole script now takes |
|---|---|---|
| ten minutes to write an archive and read it twice | 450 MB at 0.72 MB a second | 745 s, with one attempt |
| 4 MiB a second for the second ledger's reading | 50 MB at 2 MB a second | 125 s, with one attempt |
| 10 s to join an upload's parts | a store that is silent for 14 s | 35 s, with one attempt |

Reading found more of the kind: 40 s to store a pack, 30 s to read a module, a manifest or a record, a minute to send a call, two for its reply, ten to back up a shard, and 10,000 parts of 16 MiB.

## Options

| option | verdict |
|---|---|
| a time that grows with the size | It is a least rate, and one of the three bugs. |
| no limit above the store's own watch for stalls | A folder has no such watch, and the customer's client could not tell a slow placer from a dead one. |
| **a context whose time starts again whenever bytes move** | Chosen. `headway.Within` takes the place of `context.WithTimeout`, and the stores call `headway.Note`. A placer passes that on to the customer. |

## Progress that cannot be seen

A socket or a proxy takes megabytes at once, and a store may join parts in silence. From outside, those are stalls. So progress is presumed for a time: 16 s for 4 MiB, and two minutes for the joining.
Any fixed time is again a least rate, so it doubles whenever a request outlasts it, up to six times. A part that needs five silent minutes gets through at the sixth try, and later ones at the first.

The first try end to end still failed, with a pack behind a proxy that swallowed it and needed 49 s. The client's patience counted the whole of each failed attempt, and ran out one doubling early. It now counts only the stall.

## Costs

- A joining that really hangs holds its job's results, and its deletion, for two minutes, where it was 10 s. The simulator's bound for that one request was raised to match.
- With no total limit a deletion could wait hours for an archive, so it cuts off a write that is over a minute old.
- A shard writes eight archives at once, each with a buffer of one part. Eight slow ones hold up a ninth.

## What is left

- Strangers must still move 4 KiB a second, or a placer's memory could be held by letting bytes drip.
- A pack that moves unseen for over a minute or so can still interrupt a submit. The placer keeps what it has learnt, for the repeat.
- A call has two minutes at the ledger, in which a submit reads its manifest, and a part of a list, of 1 MiB, is stored.
- The S3 library signs with the host's clock and offers no other, so a host must be within 15 minutes of the store. The refusal says so.
