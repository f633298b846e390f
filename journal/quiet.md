# A machine writes only when its shard would act on it

*This still holds.*

## The problem

A machine that held work wrote to each of its shards every 9 s. The drills compress tasks to seconds, which hid what that costs.
A model's study ran 5,000 machines on tasks of their true length, 7 to 47 minutes of a core. A grant took 19 turns of the log, and 17 of them only told of progress.
For a job on 730,000 machines that would be 70,000 turns a second, which is more than one writer can do.

The letter did four jobs: it showed that the machine was alive, told of progress, let the shard take back what it no longer wanted, and introduced the machine to a new leader.

## The options

| option | verdict |
|---|---|
| progress letters outside the log | No. By the study, the kernel is 4 of about 67 µs that a turn costs, so not sending them saves the rest too. |
| each reply foresees how long the shard can wait: half of the time to the job's end, or of its age | The study's prototype. It gave 1.9, 1.9 and 2.1 turns a grant. But a wrong forecast cannot be taken back, a frozen machine is found only when its time is up, and a task that is decided or cancelled runs on for up to ten minutes. |
| **each reply gives a long quiet, and the shard summons the machine if it wants word sooner** | Chosen. The forecast need not be right. |
| call the machine's enrollment, as for a lot | No. A call tries an owner's machines in turn, and a farm has 600. |
| the shard seals its news, and pushes it | No. A reply is sealed under its request's receipt, and the kernel needs a turn to take a task back in any case. |

So the four jobs are now done apart.

- **Life** is shown by heartbeats, which the placer sees anyway. The sweep that ends a silent machine's bid also tells its shards since when it has been silent, and their clocks run from then.
  That word only ends the quiet. At first I meant to send it as a closed connection, but that is stronger evidence to the policy, and would have changed how every paused machine is treated.
- **Progress** matters only near a job's end. There the word is at most a third of the attempt's age old, as in the prototype.
  Elsewhere it matters only as an excuse: a task that waits for its turn must say so before it counts as kept too long. The prototype had no such bound.
- **News** goes by a summons. It goes to every placer, at three bytes a machine, since a table of who has which would be wrong after each reconnection.
- **A new leader's** machines are told to write by their placers. The leader also summons any that is overdue, every 10 s, which covers a lost summons and a reply of the last leader's that came late.

A worker of `525c1981` does not name the ability, so it is given no quiet, and is judged as before.

## Measurements

The drills are the study's, on four cores of a busy host, so trust counts over times. The release had the study's counters added. `real-time` is read for seconds 420 to 720.

| `real-time` | `525c1981` | now |
|---|---|---|
| turns a grant | 19.5, 19.3 | 1.78, 1.92, 1.89 |
| of which progress | 17.6, 17.5 | 0.04, 0.05, 0.04 |
| requests from machines, in thousands | 237, 237 | 118, 118, 119 |
| servers' processor seconds | 154, 145 | 118, 132, 135 |

The first run has the scheduler of the release, and the other two that of `430224d8`. What is left is a letter with each result, and a bid for each task that cannot share its turn, probably since a core falls idle before the result is whole.

`frozen-while-quiet` has tasks of minutes, an election, and a twentieth of the machines frozen twice. The six runs were side by side, and all passed.

| | `525c1981` | now |
|---|---|---|
| seconds | 361, 354, 362 | 351, 371, 365 |
| reads a group, in the large jobs | 4.13, 4.12, 4.12 | 4.13, 4.08, 4.10 |
| turns a grant | 2.53, 2.59, 2.60 | 1.75, 1.71, 1.67 |
| of which progress, in thousands | 32, 33, 34 | 11, 10, 10 |

To repeat them, run `capline drill FILE --keep`, and read `capline_ledger_turns_total` and `capline_ledger_tasks_dealt_total` from each ledger's `/metrics`.

## What it costs

- A frozen machine is missed after 20 s at a small placer, where it was 13 s, and after up to 162 s at a large or crowded one. In a job that is ending, its own overdue letter shows it sooner if the attempt is young.
- A quiet machine finds that its placer has died with no reset only at its next heartbeat, which at a large placer is up to 90 s away. If it is summoned meanwhile, it counts as away, and a job that is closing may copy its task. This was not measured on many hosts.
- A job that is ending still costs about a dozen letters for a task of ten minutes. A machine's own forecast could space those further.

## What failed

**Letters had hidden a mismatch.** When crowding ended, the placer expected a heartbeat within 20 s that the machine had planned for a minute later. That only lapsed a bid before, and would now have told the shards that the machine was silent.
The machine now brings its heartbeat forward, and the placer goes by what it had asked when it last heard it.

**A paused machine sends no heartbeats,** so it would have been quiet and unwatched. It now gives its quiet up in one letter.
