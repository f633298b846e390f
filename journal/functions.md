# The function: tiny results, one combine, and a sandbox with two holes

*Replaced by [result-sizes.md](result-sizes.md) and [sandbox.md](sandbox.md).*

Figures are from one core of a lightly loaded AMD EPYC VM, one run each. This is the first design: [result-sizes.md](result-sizes.md) has
replaced its encoding, and [sandbox.md](sandbox.md) its time limit and its trial.

## Results take a byte a document
The ledger holds 30 million results in memory, and a family can have two thousand documents in a 4,096-byte result. A line of text
for each document fails both: 2,048 times `not-responsive` is 30 KB. So modules print plain lines, which is easy in any language,
and the host turns them into one code for each document and a dictionary. The built-in's dictionary is fixed.

## One combine operation
A module could have had a `combine` over labels and a separate `fold` over its outputs. Instead `run` prints the group's summary
after its labels, and `combine` maps summaries to a summary. That leaves one law for the author to keep, and lets a summary hold
what labels cannot, such as word counts. The host sorts a combine's inputs, so that two owners agree whatever order they were given.

## The built-in does not split words
Drills run it 400,000 times a second on the servers' own host. It looks up the six bytes at every offset in a perfect hash of 48
stems, so its one branch is almost never taken: 1.0 µs for five documents of 250 bytes, 1.1 to 1.3 GB/s, one allocation. Drill
documents have few stems, so a CRC of the document breaks ties; otherwise they would all get one label, and a swapped input would
go unnoticed. A test pins the results, and passes on amd64 and 386.

## What wazero's limits miss
Reading its source showed two gaps. It checks for cancellation only at the top of a loop, so a function that calls itself twice runs
past any deadline. And tables live outside linear memory, where one `table.grow` can ask for 32 GiB. `confine.go` rewrites each
module before compiling it: every table gets a maximum, and every function that may call gets an empty loop.

| `examples/topics`, five documents of | 250 bytes | 10 KB | 1 MiB |
|---|---|---|---|
| no time limit | 3.7 ms | 4.8 ms | 47.7 MB/s |
| wazero's check in loops | 4.2 ms | 12.9 ms | 6.9 MB/s |
| **and on entry to functions** | 4.5 ms | 15.0 ms | 5.8 MB/s |

The surprise is that the time limit costs a factor of seven on large inputs, since each check leaves the compiled code. Closing the
recursion gap adds only 18%. A countdown injected into the module should win back most of the factor. It needs a decoder
for every instruction, and was not built.

## The compiler is outside every limit
wazero cannot be interrupted within a function, and its work is not linear in a module's size. A 22 KB module with 2,500 locals,
each read after 2,500 empty `if`s, is enough. Bounding such shapes one by one in `confine.go` would be a list that is never
complete. Running every call in a child process would put a pipe under each document. So a worker only *compiles* in a child
first, which watches its own memory and the clock, and compiles for use only what passed there.

| host load about 100, one run each | time | peak RSS | outcome |
|---|---|---|---|
| that module, in the process | 17.0 s | 640 MiB | compiled |
| that module, in a trial of 384 MiB | 2.4 s | 326 MiB | refused |
| `examples/topics`, in a trial | 1.1 s | 67 MiB | passed |

The price is one more compile for each module and machine. Still unbounded: the sum of the 32 compiled modules that a worker keeps,
each of which passed its own trial.

## What failed
- wazero's fake clock advances 1 ms a reading and ignores sleeps, so a Go module that slept for an hour spun, and the test that
  showed it took 39 s. The sandbox now has a clock that a sleep advances.
- wazero's memory limit makes `memory.grow` fail quietly, and the module then dies like any other crash. A custom allocator
  enforces the limit instead, so that the error can name the cause.

On the 6,046 emails of the SpamAssassin public corpus (32.5 MB), the example gives the same labels and summary in the sandbox, five
at a time, as one native run over all of them. The sandbox took 11.6 s on a busier host.
