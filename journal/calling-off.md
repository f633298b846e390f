# A machine drops decided tasks, and runs combines and small jobs first

*This still holds.*

## The problem

A model's study of generated fleets found that two of the three largest losses lay on the machines. In its model, going on with tasks that were already decided cost 100 s in `bursts` and 29 s in `cards`.
A combine of 50 ms that waited for a slow machine's next free core cost 62 s and 2 s. Some waited 50 to 95 s even with paces known, which the study could not explain.
The runner's queue has one cause of such waits: nothing passed a task that had waited for 10 s.

## Calling off

| option | verdict |
|---|---|
| a field of the reply names the tasks | No. The kernel must still take them back, which takes a listing, and a worker of `525c1981` would skip the field. |
| a report that gives the task back | No. A failure ends the owner's attempt and counts against the machine. |
| **the machine is [summoned](quiet.md), and asks for its list** | Chosen. The list is sealed, and the kernel already withdraws in that turn whatever no longer needs the machine's vote. Nothing new enters the log. |

The attempt stays pending and charged, so if a merge reopens the task its owner can have it again, free. Saved work is deleted: a merge that reopens it is rare, and the disk is a volunteer's.
A reply also leaves called-off tasks out of its count of what the machine holds. So even a worker of `525c1981` asks for its list at once.

## A combine at once

| option | verdict |
|---|---|
| start it on one core more | The study's prototype: 1.92 floors became 1.60 in `bursts`. But that core was not lent. |
| stop a document, and start it again later | No. It loses up to minutes of work. |
| **halt the newest step where it stands** | Chosen. The brake that pauses a worker does it, and a halted step's time does not count. |

The combine is taken from anywhere in the queue. In place of the rule of 10 s, each one that cuts in is repaid by as long again for other work, with 10 s of credit.
In a test, a group under an endless stream of combines takes about twice its time. A combine still needs its memory, and waits if a halted step has that.

A small job's tasks halt nothing. They pass the whole queue, and their documents take the next free core. The reply names such jobs in full, since in a set of 32 bits one in 32 would share the large job's bit.

## What failed

The drills' machines slept through their work and ignored the brake, which would have given each a free core. Once they obeyed it, a local drill hung in one run of five: halted work kept its place at the fleet's throttle, and the combines waited for those places.
Whatever a step holds while it is halted must not be something that a combine needs.
