# A sandbox within the worker's memory, and behind a second wall

*This still holds.*

## The problem
A reactor that fills 235 MB as it starts took 507 MiB on a worker with `--memory 384MiB`. The worker counted 256 MiB, the module's limit. Three things lay outside that:

| what | when |
|---|---|
| the image was copied into its file while the original was still there | at every start |
| a written page is in memory twice, as the image's and as the call's | in a call that writes its model |
| the image was mapped a second time, to restore pages from | in every figure of resident memory |

The process also inherited the worker's environment, with its invitation, and could make any system call. Under `ulimit -v 2000000` it could not reserve its
addresses, which counted as a task too large for the machine. So the worker gave each task back, logged nothing, and asked for another.

## What was chosen
- **The image moves 2 MiB at a time**, and each piece is replaced by its mapping at once. Pages are restored from a copy of just those that calls write, read with `pread`.
- **The pool measures its processes** every 10 ms while any is busy: private pages, images, and each file of data once. Past the worker's memory less 64 MiB it ends idle
  processes, and then the one furthest past its own limit. That call is made again in a process that keeps no image, which needs only the limit.
- **The trial at a worker's start reserves the addresses of the largest module.** A refusal is a fault of the machine, so the worker is `unable` and says so in its bids.
- **seccomp**, by `elastic/go-seccomp-bpf`, which is pure Go. It allows 36 calls, none of which takes a path or an address.

A real worker with two cores and its sandbox together peaked at 327 MiB, on a job in which one document made the module write all 235 MB.

## What else was weighed, and not built
| option | why not |
|---|---|
| count twice the limit for every reactor | it halves every volunteer's cores for a case that is rare, and the default limit would no longer fit in 384 MiB |
| keep the image in a file on disk | the bound would be the kernel's and exact, but the temporary folder is often memory too, and huge pages are lost, which cost 15 to 20% in [sandbox.md](sandbox.md) |
| `RLIMIT_DATA` or `RLIMIT_AS` | they count addresses, and a copy-on-write mapping has all of its own before any write |
| a cgroup | a volunteer has no right to make one |

Measuring is not a hard bound: a parent that is kept off the processor for some tens of milliseconds sees the excess late. It works only on Linux.
Elsewhere an image is always a whole copy, so a process keeps none if that and the limit would not fit.

## What is easy to get wrong
- After a condition on an argument fails, the library's program goes on to compare that argument as if it were the call's number. So each condition is a filter of its own.
- C's runtime starts threads with `clone3`, whose flags a filter cannot read, and falls back to `clone` only on `ENOSYS`.
- The filter is loaded after compiling, since wazero keeps machine code only in a folder. None of the module has run by then.
- The check for SSE4.1 had been made in the sandbox. With an empty environment that no longer saw the worker's `GODEBUG`, so it is made in the worker.
- The compiler dying for want of memory is still no fault of the machine. A few crafted bytes can cause that, and would make every worker unable.
