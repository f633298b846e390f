# A worker's memory is measured, not enforced (open)

**Found by** the model that built the sandbox's pool.

**What was mended.** The worker's own buffers and modules now count in what the pool measures: see [bug-old-modules-stay-in-workers-memory.md](../worker/old-modules-stay-in-workers-memory.md).

**What is left.** A call that writes a large image, or its data, has each page twice. The pool sees that within 10 ms, but not while the worker is kept off the processor.
[sandbox-memory.md](../../sandbox-memory.md) has why neither a cgroup nor a resource limit can bound it. Counting the worst case beforehand would start a 235 MB model afresh for every call in 384 MiB,
and count up to 1 GiB of data again for each core.

**Tried, and undone.**

| attempt | outcome |
|---|---|
| `RLIMIT_DATA` at the worker's memory | The sandbox died as it started. The limit counts addresses, and the image has all of its own before any write |
| a timer on the sandbox's processor time that stops it every 15 ms, until the pool has measured it | It bounds the memory: unmeasured, the call stood at 252 MiB. But on a busy host a call of 0.9 s took 1.26 s at the median and 1.9 s at worst, against its time limit. Every model would pay that, and sound documents would fail, to spare a rare excess that lasts milliseconds |

Refusing growth gains nothing, since the excess is in pages that the module already has. Making them read-only would end a module at its first write, which every one makes to its heap.

The compiler runs before the seccomp filter, since wazero keeps machine code only in files, and a filter that allows those is no wall. Its memory is polled too, and a module that passes the bound loses only its own task.
On macOS and Windows a module can outlive a killed worker. Nothing was tried for that, since neither system was at hand.

**Test.** `TestASandboxStaysWithinTheMemoryThoughNobodyMeasuresIt` is expected to fail: 473 MiB of 384.
