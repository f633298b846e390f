# The sandbox: a process that goes back to an image

*This still holds.*

## The problem
`experiments/sandbox` runs a linear model with 12 MiB of weights over the 6,046 emails of the SpamAssassin corpus, in groups of five.
The first sandbox took 49 to 56 times the CPU time of the model's `classify` alone, natively. It checked the time at every loop, by
leaving compiled code. And for every group it allocated a memory, copied 12 MiB into it and started Go's runtime. The aim was 10 for
that module, and 3.5 for the same code on an interface that starts once.

## The roofline
A group is 27 KB, and natively takes 140 to 400 µs, as the host's load varies. Nearly all of that is waiting for weights that are in no
near cache. So the floor is 1, and what a sandbox must add is:

| part | least | now, in a profile of the reactor |
|---|---|---|
| the model's own code | 1, if the compiler were as good as Go's | about 2.5. 69% of its samples are on the two loads of a weight: bounds checks and spills put fewer loads in flight |
| undoing writes | the 62 pages that a call changes (110 for a command) | 176 pages, which some call has changed |
| the pipe | two copies of 27 KB and two switches | 66 µs in the parent on one core, 100 to 350 µs when processes move |

wazero's code is the bound, so about 2.5 is the most that this design can reach.

## The design
- **A process for each call in progress.** The parent kills it at the time limit, so compiled code needs no checks, and recursion is no
  special case. The compiler runs there too, which replaces the separate trial and its second compile.
- **The module's data goes into an image**, a file in memory that is mapped copy-on-write. After a call, `/proc/self/pagemap` says which pages are
  no longer the file's. They are copied back and stay, so the next call takes no fault. While the process's count of faults is unchanged, so is that list.
- **A reactor is imaged after `_initialize`**, and keeps its instance. Its globals are exported and set back, and a decoder refuses the
  instructions whose effects cannot be undone. A command gets a new instance over the image, and starts as it always did.
- **Shortcuts.** Go's compiler makes every jump go through a switch. `jumps.go` adds a copy of each function with real loops and direct jumps.

## What each part gains
Each row takes one part away from the finished design (`variants.patch`). The figures are times native CPU time, with the parent's time included.
The host's load was 60 to 220 on 32 cores, and separate runs of one binary differed twofold. So the variants and the native program take turns, 100 groups at a
time, and each lap counts at its median of 3 to 9 rounds. Compare only within a column.

| | reactor, one core | reactor, any core | command, one core | command, any core |
|---|---|---|---|---|
| **the product** | **3.06** | **3.38** | **6.00** | **7.57** |
| `time-checks`: wazero's checks in loops | 11.38 | | 15.97 | |
| `copy-all`: copy the whole image back, as on macOS and Windows | 7.66 | | 11.49 | |
| `drop-pages`: `MADV_DONTNEED` after each call, and fault pages in again | 4.30 | 4.59 | 8.77 | |
| `no-shortcuts` | 3.83 | 4.14 | 6.98 | 9.10 |
| `small-pages`: no `MADV_COLLAPSE` of the weights | 3.51 | 4.14 | | 8.20 |
| `always-scan`: read the page map after every call | 3.27 | 3.83 | | |
| `go-pipes`: `os.Stdin` in place of raw system calls | 3.27 | 3.60 | | |

The command meets its aim in every run. The reactor meets it on one core (3.03 and 3.06), and mostly misses it when free to move on this
host: 3.38, 3.90, 4.11 and 4.28 in four runs. The likely cause is that a process which sleeps after every group wakes on a core whose cache is another's,
while the native program never sleeps. It has not been measured on an idle host. Pinning sandboxes to cores would fight the volunteer's own programs, and was not tried.

Shortcuts double a Go module's code: loading took 3.4 s against 0.9 s in one pair of runs. That is paid once a machine, since further processes
are handed the machine code, and is won back after about 10,000 groups of this model, or seconds of a heavier one.

By the size of documents, in groups of five, on one core of an AMD EPYC VM at `73d01d6` (`go test -run '^$' -bench . ./internal/worker/function`). The last column is from a busy machine.

| document size | built-in, cost 1 | `examples/topics` in one call | under `each`, it takes |
|---|---|---|---|
| 250 bytes | 1.6 µs a group | 0.70 ms a group | 5.8 times that |
| 10 KB | 757 MB/s | 2.4 ms a group | 2.7 times |
| 1 MiB | 627 MB/s | 32 MB/s | as long |

## What failed
- **Blocking reads in the parent**, in place of Go's poller: 3.20 against 3.03 on one core, 4.12 against 4.11 on any (`blocking-parent`).
- **Dropping the written pages every 32 calls**, to copy fewer: 3.08 against 3.03, and 4.09 against 4.11 (`shed-pages`).
- **Timing each variant in a run of its own.** The order of the variants changed from run to run.

## What is easy to get wrong
- wazero cannot shrink a memory, and a Go reactor grows its own in most calls. It takes whatever buffer its allocator returns from a `Grow`, so
  the sandbox grows by a page and returns the image's size. It checks the size afterwards, and ends the process if that failed.
- A garbage collection waits for ever on a module that never returns, and stops every goroutine meanwhile. So the process collects only between
  calls, and a goroutine is free to notice that the parent has died. A module that first makes 256 MiB of garbage through WASI and then spins can still
  stop that goroutine. So Linux is also asked to kill the process with its parent. Elsewhere such a module outlives its time limit if the worker is killed during that call.
- The process is the running program itself, taken over in an `init` function, so that a customer's program or a test needs no helper binary. Linux runs
  `/proc/self/exe`. Elsewhere the file is held open, and copied out if its path comes to lead to another.

## Checks
The first release's example gives the same labels and summary on the emails in both sandboxes. 500 random functions take the same path with and without shortcuts.
The tests with hand-made modules pass on Windows under wine 8, except that one cannot remove its folder there. Nothing was run on macOS or arm64.
