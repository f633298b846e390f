# A static program drives a GPU, and trusts neither it nor the job

*This still holds.*

**Problem.** GPUs would do over nine tenths of a real fleet's work. NVIDIA's driver is a shared C library, which needs glibc, `ioctl` and device files. `capline` is one static program, built with Go alone, and its sandboxes may make none of those calls.

**None of this has run on a GPU.** [The kernels' entry](gpu-kernels.md) says what was tried in place of one.

## Loading the driver

| option | verdict |
|---|---|
| cgo | Building needs a C compiler for each target, and the program is no longer static |
| purego in `capline` | A model's study found that it makes the Linux binary depend on glibc, also for everyone who has no GPU |
| a second program with purego, beside `capline` | Two files to download, check and update in step |
| that program embedded, and run from memory | The study's choice: it ran one of 3.9 MB so. But `go build` cannot make one program while it builds another. So the file would be checked in, anew with each change to a kernel, and per architecture |
| **`capline` writes a dynamic executable as it runs** | Chosen. It is under 5 kB: a header, the names of 17 functions, and a loop of about 50 instructions that Go's assembler builds. The system's loader finds the library |

The loop makes the calls that its parent queues in shared memory. A flush takes 12 µs, and one of 1,000 calls 58 µs (`BenchmarkFlush`, three runs on a loaded host). A batch flushes once, or once for each spell of work.
The kernels and every check stay in the static program, and the library never sees that program's memory. It also serves the management library, with no second mechanism.

It was tried with glibc's own functions, with a mock, and with NVIDIA's real `libcuda.so.595.45.04` on a machine with no GPU. There the loader found every function, and `cuInit` answered that there is no device.

The price is a loop for each architecture. Only x86-64 has one. Windows needs none, since Go loads a DLL without cgo, but it could not be tried at all, and is left out.

## One process a job

The driver stays out of the sandbox: the study reasoned that it would expose the kernel's driver to a module that escaped. Freezing a process neither stops queued work nor frees memory, so a pause, a change of job and every failure end it.
A job waits out a pause. At first one that came during the upload sent the whole batch to the processors.
The job's process could be confined once it has started, but it can have its child call any address, so that would protect nothing.

A module could make the driver compile without end, by asking for ever new shapes. So sizes are arguments wherever that costs little, and a job may have 48 plans of up to two kernels.
A job that needs more goes to the processors for a day. So does one that runs out of time in three batches in a row, or has a row of over 2¹⁸ numbers, attention wider than 2¹⁵, or an operation of over about 2⁴¹ products for one document.
One that finds too little memory free, even after halving its batches, goes there for 5 minutes.

## What is compared

| option | verdict |
|---|---|
| the frozen self-test at the start | The study found that its products have at most six rows, so it never reaches the large kernel |
| a fixed test of every kernel at the start | There are hundreds of variants, of which a model uses a dozen or two, at about 0.3 s each by the study |
| a kernel's first real use | The module chooses the numbers, and zeros would pass anything |
| **the job's own operation and plan, on random numbers** | Chosen, before each plan's first use |
| whole documents again, on a processor | The simplest, and it covers everything. But by the study an 8B model takes a core 10 s for 512 tokens. Either every batch waits for that, or thousands of results leave between two samples |
| **a few rows of a few operations, in every batch** | Chosen. Nothing leaves before its own batch's sample has passed |
| a processor checks a sample of the pairs of GPUs that agreed | The study's proposal. It needs a rule in the scheduler, and spends reads. The machine's own processor does as well against a driver's bug |

A cache is opaque, so a sampled `Recall` needs the floats that were stored. One band of one cache of one document is kept for that. **My first plan kept them by position,** which a later `Store` would overwrite before the comparison. A module could then have turned off every volunteer's GPU with a false alarm. So it is a list of stores, none of which changes.

With a device that does nothing, the job's process takes 2.0 ms of a core for a batch of 64 documents of MiniLM's shape, 11 ms for Qwen 0.5B's and 15 ms for SmolLM2's, at 256 and 512 tokens. Checking and comparing are each about a quarter of that. It does not overlap the GPU's work.

On a cluster with the mock driver, a worker of two cores did 300 short documents in 15 batches, from a cold start.

**After a fault the worker gives its tasks back.** Each costs a read, unless its shard hands it to the same owner again. Doing them all again on the processors would cost none, but half-sent results would need their own undoing, and a GPU's load of tasks would be late there anyway.
I assumed that giving a task back always deletes its saved pieces. One that is handed over at once is never closed, and would have resumed from them. So they are deleted apart, and that task saves no more.

## Yielding

The GPU's total use includes the worker's own, and the driver's time slices hide a rival from the worker's own clock. So it reads each process's use.
**The worker first yielded to itself.** Samples outlast a process, so its own self-test looked like a game, and kept it off for 30 s. It now knows its last two processes. In a container the driver may number them otherwise, and the busiest is then taken to be the worker's, if that has just worked.
It would also have yielded its processors to its own driver, whose process was named after a descriptor, so the loop first names itself.
The threshold of a fifth is a guess at what a desktop or a film takes.
