# Pieces and saved work

*This still holds.*

**The problem.** A model's task is five documents and minutes of a core, and a laptop stays for twenty minutes. With a task on each core, every departure lost all of them, and each loss cost the job a read for good.

## Pieces

Under `each`, any free core takes the next document of the oldest task, the longest first. The bound on a task's time falls from the sum of its documents to the longest of them, or to the sum over the cores.
A machine bids for the tasks that its idle cores need, so twelve cores hold three tasks and not twelve.

| choice | not chosen | why |
|---|---|---|
| the task gives up its core, and gets that of its last piece to assemble on | it keeps a core and others help | that core would idle until the slowest helper ends |
| a task's memory covers one call, and each further one starts only if its own is free | reserve for all cores at the start | every task can always go on, and a small machine spreads as far as it can |
| a combine takes the next free core | it starts at once, beyond `--cores` | the number is a promise to the volunteer, and in a drill it would be free capacity |
| always spread, but for the built-in at cost 1 | spread only if the job's last task was long | one long group among short ones would then run whole, and save nothing |

Each letter tells how far its tasks have got. The machine foresees their ends by dealing what is left to its cores, at the rate of the task's finished documents.
The independent checker at once found that requests' lengths now varied. An entry now has a fixed length, so a placer learns only how many tasks a machine holds, which it dealt.

## What each gains

A third of `short-sessions`: 500 laptops and 4,000 groups, whose online floor is 77 s. One run each, side by side on a busy host.

| seconds, and reads a group | at `472ceef`, which retries as soon as a connection closes | with a draft of `12d92f4`, which waits |
|---|---|---|
| whole groups | 197, 5.44 | 186, 5.30 |
| whole groups, results saved | 201, 5.47 | 196, 5.16 |
| pieces | 136, 4.63 | 114, 4.50 |
| pieces, saved | 132, 4.63 | 107, 4.41 |

**Nearly all of the gain is from pieces,** which was not expected. Under the first policy a laptop's task has been dealt again by the time it is back. Under the second, saving gains 6%.

## Saved work

An entry holds pieces with their places. Its key comes from the run's result key, the machine's number and **the input's witness**. The last is easy to miss: an owner who has a group's key can forge its record, with a placer's help.
The ledger refuses that report by its witness, and the machine fetches the true record. Pieces of the forgery would then have been reported under the true witness, by an honest owner.
A piece is saved only after its data's file is found unchanged, for the same reason.

| choice | not chosen | why |
|---|---|---|
| a file for each entry | one log for each task | a torn file spoils no other, and nothing is ever repaired |
| one rule: write when 250 ms of finished work is unsaved, and sync at 5 s | a write for each piece | tasks of milliseconds never touch the disk. A result is saved by the same rule, so not when its pieces already are |
| a saved result goes through the same path, so its record is fetched again | report it from the disk | the witness then comes from the record, as always |
| entries are padded to a result's length | | a file's size would give a label's length |
| leftovers go when their own shard has listed what the machine holds | when all known shards have | built first. After an outage a placer may hear of the shards one by one |

On tasks of 100 to 600 ms, a grant took a drill's fleet 101 to 106 µs before, 99 to 113 with pieces and progress, and 110 to 116 with saving to memory. The servers' cost was within its spread.

A restart had one more way to lose a task. One waited two minutes for its data, and checking a model on a slow disk takes longer. It now waits for the check, and only a download is bounded.

A review found two more holes.

- **A job whose key the leader lacked lost all its saved work,** finished results too. The shard hides such tasks, and a machine took that for their closing. Four groups were computed ten times for eight reads.
  A reply now names the hidden jobs, and their work is kept. One flag would not do: while a key stays lost, every other job's work would pile up. The documents that were running still start again.
- **The work of a shard that never answers stayed for ever.** A start now deletes what is a month old.

Three more lost saved work.

| what happened | the rule now |
|---|---|
| A sandbox was killed from outside, as a system that is short of memory does first. The task was given back | It starts again from its saved work, while it finishes a document between two faults. So a module that ends its own sandbox gains one try for each document that it has finished. A record of over 1 MiB is fetched again, since the run had let go of it: at first it was taken for damaged |
| A task was granted again while its files were being deleted | The newest hold owns the files, and writes only after a deletion that is under way |
| A piece ended just after its task was shelved, and the run's end deleted all | A closed task saves nothing |

## Pausing

A pause, the hours and a battery all finished the work in hand, which could now drain a laptop for hours. It has 20 s, which covers the queue of short tasks. These options were reasoned, and not measured.

| then | loses | costs |
|---|---|---|
| give the tasks back | all their work | a read each, even for a minute's pause |
| end the calls, and keep the tasks | up to a day of each core, and a whole group without `each` | |
| **freeze the sandboxes** | nothing | their memory stays taken |

A halted machine stops its letters, so the policy's rules for sleepers apply and it needs no new ones. It asks for its list every ten minutes, or a closed task would keep its memory for the whole pause.
That letter says that it is halted. Otherwise the policy took it for a return to work, which gives an attempt its time afresh only once, and after a long pause the job stayed held while its machines worked.
The shard still counts it as present for some seconds. Windows has no signal for this, and its `NtSuspendProcess` has only been compiled.

## The time limit

A limit by the clock ended a long document whenever the machine was stopped, or busy with its owner's programs. On Linux the worker now reads the sandbox's CPU clock each second. Elsewhere it counts the seconds in which it was awake.
`RLIMIT_CPU` was not used, since a process serves many calls. One that gets no processor time for five minutes is ended as the machine's fault.
It first counted every thread. A document on four borrowed cores takes up to 47% more processor time, so one that fits its limit everywhere else could fail near its job's end. A second now counts as a second at most.
A group under `each` had an hour in all. That limit is gone, since a family's time is the sum of its documents'.

## `each` on tiny documents is still dear

A call costs about 75 µs for a module that does nothing, and about 550 µs for `examples/topics`. Six calls for a group therefore take six times one.

| how the image is restored | five documents of 250 bytes, under `each` |
|---|---|
| **mapped afresh** | 2.9 to 3.6 ms |
| copied if under 4 MiB, with grown memory given back ([patch](../experiments/cheap-each)) | 2.7 to 2.9 ms |
| copied, with grown memory kept and cleared | 2.0 ms |

The first gains too little for a third kind of image, in the code that [once leaked a call's memory](bugs/ledgers/one-calls-memory-reaches-the-next.md). The second leaves an idle sandbox holding the most that any call took. Neither was taken.

## Tests

`scripts/long-tasks` runs real workers at true speed, through a reboot, a sleep and ten minutes with every server down.
At `bbd3680`, tasks of 638 and 701 s were finished with two draws and no document computed twice, also by a worker that was killed again while its result waited. The job ended 4 s after the servers came back.

The script has an idle third machine, which at first was dealt a copy a second after the others were killed. Having it join after the reboot hid that, and was undone: a small job is always at its end, so every reboot cost it a read.
The policy then waited for a quarter of a copy's time, and the script still failed. A machine that had not yet foreseen its task's end gave only its 44 s of work as the size, so the copy came after 11 s.
Where nobody can tell the size, a machine now has as long as it has worked. With that the script passes at its full times: at `1ee4476b` each worker computed for 700 s, and the job ended 4 s after the servers came back. It passed again at `d3c01da2`, with tasks of 1,279 and 1,424 s.
Near a job's end, a reboot that takes longer than that, or than 120 s, still costs a read.

Two real workers that were paused for 168 s in the middle of a task finished it with two reads, and computed no document twice.

In the simulator half of the jobs have `each`, and disks fill, tear entries, and crash their machines after a write. Reboots at random times had taken up one task in 24 seeds. With those crashes it is 220 in 60, and no seed failed.
