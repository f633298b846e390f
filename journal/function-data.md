# A function's data

*This still holds.*

## The problem
A module may have 32 MiB, and a small transformer is 90 MB. A module is also fetched after its first task has been charged, which for 1 GiB on a home link
would time out that task and the next, and spend the owner's budget on nothing.

## In the sandbox
The module names an address, and the sandbox maps the file there, copy-on-write. With 1 GiB of data each process had 6 MiB of its own.

| other way | why not |
|---|---|
| a file that WASI opens | reading copies it into each process, and a file's offset is state that a call would have to undo |
| the host grows the memory, and returns the address | Go's runtime takes all memory to be its own, and would allocate over it |
| a read-only mapping | a write is then a fault in machine code, which the worker cannot tell from a broken sandbox on every system |

So a call may write to it, and that is undone like any other write. [The pool](sandbox-memory.md) bounds what that takes. A write during `_initialize` is refused, since no call would see it.

## In the store and on the wire
The manifest has the file's SHA-256, which a person can check, and the hash of the list of its 4 MiB parts. With only the first, one bad byte from a placer would show after 1 GiB.
Parts are named by their hashes, so uploads and downloads resume with no record: whoever has some checks it, and asks for the rest. A manifest with no data encodes as before.

## Before any charge
Shards name their jobs' data to the placers, who tell their machines. A machine lists in its bids what it has, and what it will not fetch. Only a machine that has it is dealt to.
A heartbeat's reply could carry the names under seal, but comes up to a minute late. A lying placer gains only a wasted download.

**The first to have it.** Two of 40 owners had the data ten minutes early, under a cap of 50% (`internal/policy/data_test.go`):

| dealing starts | cards that they drew, where their share is 100 |
|---|---|
| at once | 500, their whole limits |
| when more than half of the owners have it | 137 |

The guess had been that they would also share more groups. With a window narrower than the job they did not: 30 without the wait and 26 with it, where chance gives 30.
Their allowance bounds them there already, and the window does not widen for owners who are still fetching.

Owners who decline are not waited for. That alone let two owners be the whole fleet while everyone else's disk held other jobs' data, so those who have it must also be enough to finish the job.
Owners who neither fetch nor decline could stop a job for good, so each hour halves the share. A held job's data is not asked for, or it would fill disks for days.

## Beside a running job
Data has no part in the credit for records. It would use that up, and a slow placer would look like a slow link, so that the machine asked for fewer tasks. A request for a span is its own credit:
one at a time, sized to half a second of the link, without the time that the placer says it waited. A placer writes spans on a quarter of its cores, in order of asking.
It stops while 128 MiB waits for slow readers, and slows to 10 MB/s a turn while its deliveries of input are late.

`drills/fetching-data.json`: 2,000 machines fetch 100 MB each from four placers that share one core. The rest of the drill had six cores of a host with a load of 60 to 230.

| run | groups a second before | in the three minutes of fetching | worst 10 s | placers' CPU |
|---|---|---|---|---|
| first | 713 | 91% | 61%, as all began | 238 s |
| second | 708 | 97% | 89% | 218 s |
| third, at a load of 100 to 290 | 711 | 97%, until its cards ran out | 84% | 426 s |

That is about 1 GB a second for a placer's core, which is TLS and the socket. In the third it was under half of that, and the fetching took over seven minutes.
Every promise held. The running job took 4.00 to 4.01 reads a group, and the third run's job with data 4.04.

## Later
Every machine with room fetched the data, however small the job: 43 TB for 40,000 machines and 1 GiB. [Shared data](shared-data.md) changed that, and when a job starts.

## An owner who is still fetching counts toward the limit

A test with three owners at work and a fourth on a link of 8 KiB/s stood still once, on a busy host. The limit had risen to what four owners need, 6 groups of 8, and two had drawn all theirs.
The job rightly waited for the fourth, as it does for any known owner. The test's jobs now need every owner who has the data on every group. A margin of 1 also ended the wait, but let two owners finish alone.
