# A greeting that tells nothing takes no turn

*This still holds.*

## The problem

A machine that reconnects writes to every shard. A model's study counted 108,846 such greetings from 4,517 machines after one cold start with 24 shards, each a turn in a log, just when the shards have most to do.

A greeting does four things. It shows the machine's stamp, finds a deal that was lost with the connection, tells the shard that a machine which it saw go is back, and voids the last placer's bids.

## The options

| option | verdict |
|---|---|
| sample the muster | No, by the study. Its answers are the evidence of a rollback, and take no turn. |
| the machine does not greet a shard whose muster it has answered, and where it holds nothing | The study's proposal. But an answer to a muster is not acknowledged, and a leader that steps down drops it. The machine's next bid could then raise its number past the stamp that proves a loss. Nor can a machine know that it holds nothing. And in a large fleet the muster is over after 256 owners, so most machines are never called. |
| the placer drops the greeting once it has passed that answer on | The same, but for needing no word from the machine. |
| **the leader judges the stamp, and closes the letter with no turn** | Chosen. It knows whether the machine holds anything, and whether it has seen it go. |

So the greeting still travels, and is opened, which costs the placers as before. It no longer costs the shard's one writer, the log, a sealed reply, or a save of a new stamp on the machine.

Only the last of the four jobs is given up, and only at a leader that has heard nothing of the machine or of its leaving. If its last placer is alive and still takes the connection for open, that can have one bid dealt to until it lapses.
The tasks are not lost: the leader [summons](quiet.md) a machine that is silent on what it holds.

The placer's word that a letter is excused is not sealed. A false one does what sitting on the letter would, and is taken only for a letter that the machine marked as one that can do without a reply.

## Measurements

The study's `cold-start`, in pairs side by side on four cores. The counts are for the whole run, so they include the greetings of laptops that come and go.

| `cold-start` | `525c1981` | now |
|---|---|---|
| greetings that took a turn, in thousands | 158, 209, 138 | 43, 70, 42 |
| those that were excused | | 109, 110, 105 |
| turns a grant | 2.08, 2.47, 1.94 | 1.33, 1.63, 1.28 |
| reads a group | 4.42, 4.41, 4.33 | 4.31, 4.35, 4.07 |
| servers' processor seconds | 139, 144, 144 | 138, 152, 157 |
| seconds | 140, 158, 143 | 141, 166, 156 |

The first two runs have the scheduler of the release, and the third that of `c3bbd031`. At this size no writer is short of time, so the turns that are saved gain no seconds, and two runs of three were slower.

## Why they still travel

On [68 hosts](million-on-many-hosts.md#the-quarter-with-slices-the-stored-log-and-a-witness), 2.2 million greetings were excused in the ten seconds after a cold start. The ledgers' and the placers' hosts were about half busy then.
Key agreements took a tenth of the ledgers' time and TLS handshakes three tenths of the placers', and neither depends on the greetings.

| further option | verdict |
|---|---|
| skip a shard that has given the machine no stamp | It would spare most of them in a drill, whose machines are minutes old. A real machine has had work from every shard, so each of its greetings has a stamp. And only a leader knows whether it has seen the machine go. |
| show no stamps if the cluster has a witness | Stamps are the only proof left when the witness goes back too. |
| one letter with all stamps, which a ledger passes round | Not built. Each shard would still judge its stamp before it deals to that machine, so a bid would have to wait for that. |
