# A worker's memory is measured, not enforced (open)

**Found by** the model that built the sandbox's pool.

**What was mended.** The worker's own buffers and modules now count in what the pool measures: see [bug-old-modules-stay-in-workers-memory.md](bug-old-modules-stay-in-workers-memory.md).

**What is left.** A call that writes a large image, or its data, has each page twice. The pool sees that within 10 ms, but not while the worker is kept off the processor.
[sandbox-memory.md](sandbox-memory.md) has why neither a cgroup nor a resource limit can bound it. Counting the worst case beforehand would start a 235 MB model afresh for every call in 384 MiB,
and count up to 1 GiB of data again for each core.

The compiler runs before the seccomp filter, since wazero keeps machine code only in files, and a filter that allows those is no wall. Its memory is polled too, and a module that passes the bound loses only its own task.
On macOS and Windows a module can outlive a killed worker. Nothing was tried for that, since neither system was at hand.

**Test.** `TestASandboxStaysWithinTheMemoryThoughNobodyMeasuresIt` is expected to fail: 473 MiB of 384.
