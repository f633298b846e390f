# A worker tries a new program before it changes anything

*This still holds.*

## The problem

In a model's study of `525c1981`, an upgrade turned away all 24 workers, whose status said only "connecting". Three of the last four releases had done so.

The options below were weighed by argument, and only the chosen ones were built.

## How a release reaches a worker

| option | why it lost, or won |
|---|---|
| the machines' protocol | It is what an outdated worker lacks |
| a plain download from placers | It spares the leader, but anybody could draw on it, and every bucket's policy would have to change: placers read only `jobs/`, where ledgers cannot write |
| **sealed calls under the owner's invitation** | Chosen. They already outlast protocols, and go through the volunteer's proxy. The leader sends 50 MiB a second at most, and tells the rest to come again, so that they hold none of the room for calls |

The signature is the one that `scripts/release` already made for people, so there is one thing to sign. `golang.org/x/crypto/ssh` checks it.
Git's names have no order, so a signed note has the commit's date. A date alone would let a late fix to an old release replace a newer one, so the number may not fall either.

## Going back

| option | |
|---|---|
| install, and have the new program put the old back | A program that does not start undoes nothing, and it must be trusted to write no new format meanwhile |
| a supervisor that stays | A second process for good, which nothing can update |
| try the new program while the old one works on | No work stops. But the directory takes a machine whose instances go A, B, A for a copied folder |
| **stop, try it on a copy of the record, rename, and start again in the same process** | Chosen. The old program keeps the formats safe whatever the new one does, and a power cut leaves one whole program or the other |

The trial sends only a heartbeat. With the machine's stamps it would write to shards, and could give back tasks whose data the copy lacks.
It does not catch a program that connects and fails later. The operator must then publish a newer one.

With a 21 MB archive on loopback, on a loaded host, `capline worker update` took 1.4 s, of which the worker was away for 0.3 s.

## What I got wrong

- Sandboxes that waited for a call were left as zombies, since the new program does not know that they are its children.
- A release that was published before the servers' upgrade failed its trial, and would have been put off for up to a day after the worker had become outdated.
- The trial demanded a working sandbox, so a machine that never had one could never have updated.

## Found on the way, in yielding and installing

- The kernel calls a sandbox `exe`, so a worker knew only those of its own file for Capline's. Two users' workers, or two releases', yielded to each other. It now reads such a process's first argument.
- systemd refuses a program whose path has an apostrophe, as in `/home/o'brien`. Such a unit now starts it through `sh`.

## The fleet's trial

On four cores of a loaded host, 24 workers refused a forged, an older and a damaged release, and then updated, in 150 s. Their four jobs finished and passed their audits, and no worker gave a task back.
In a second run, seven jobs that needed 96 grants each took 118, 97, 96, 96, 96, 107 and 111. So late tasks were copied during the updates, and as much at the first start: I take both for 24 workers compiling a module on four cores. A single worker keeps its task through three tries at no new grant.

```sh
go test ./cmd/capline -run UpdateThemselves -updating-workers 24 -v
```
