# The host keeps activations, and batches documents in a process apart from their sandboxes

*This still holds.*

## The problem
A generated token reads every weight for one row, so a core waits on memory: eight documents took eight times as long as one. And with activations in the module's memory,
a model's study counted 1.0 GB in 602 round trips for one SmolLM2 document on a GPU, and 76 MB in 43 for MiniLM. That is 86 and 6 ms on the bus, against 230 and 13 on one core.

## What was chosen
`capline_tensor_2` ([the manual](../docs/functions.md#tensor-operations)). A sandbox checks and records operations, and hands its list on at each `fetch`. A batcher in the worker gathers the lists of one job,
and a back end merges equal steps. The processors' back end is a confined process, and a GPU's is another.

| choice | why | what lost |
|---|---|---|
| the host batches, and each document keeps a sandbox | a module still sees one document, and one that spins or crashes takes no other along | several instances in one process would spare memory and starts, but one's time limit would end all, and a GPU needs the other way too |
| the back end is a process | a stranger's arguments stay out of the process that has the keys, and a signal stops any operation | running it in the worker, with checks between operations |
| a batch for each core | no core waits for another, on a machine that its owner also uses | one batch on all cores reads the weights once, with 120 barriers a token. Not built |
| modules and batches take turns at their core | eight modules that spin would otherwise take eight cores | |
| the start is its list of operations | any back end can make it, and later sandboxes are given the first one's answers | copying a workspace between processes |
| a batch's time is shared by estimated cost, and only a run alone finds a time limit | the estimate need not be right, and neighbours or a GPU cannot fail a document. One that never ends costs its batch the sum of their limits, and itself one more | charging each the whole batch |
| the workspace comes out of `--function-memory` | it fails alike on every machine, and the runner already counts that | a limit of its own |
| input is pulled in parts of 64 KiB | the pipe must be free for replies, and Windows passes no third one | buffering a document of 256 MB |
| seats open only where waiting is over half of the other work | long documents gain nothing, and would each wait for seven others | always eight |

## Figures
One core of an Intel Xeon (Emerald Rapids) VM, at a load of 65 to 110 on 32 threads. Each cell has the least and the most of three rounds, run in turn. Times swing by up to 1.7 with the core's other thread.

**A step of SmolLM2-135M,** in ms, in the back end alone. A document with a reason also took about 10 ms in all in its sandbox. llama.cpp is that of llama-cpp-python 0.3.38, built with `-march=native` and so with AMX, on Q8_0.
GCC 12 drops its tile configuration, which crashes it, so its copy was given a compiler barrier.

| | 1 document | 8 documents | ratio | llama.cpp, 1 | llama.cpp, 8 |
|---|---|---|---|---|---|
| after 128 tokens | 11.8 to 12.0 | 18.5 to 21.9 | 1.55 to 1.86 | 13.1 to 13.7 | 32.8 to 36.1 |
| after 512 tokens | 12.1 to 12.8 | 20.8 to 22.4 | 1.67 to 1.82 | 17.4 to 18.2 | 60.2 to 66.1 |

While the core's other thread was busy throughout, the ratio after 512 tokens was 2.06. It grows with the context, since each document has its own cache to read.
With a file of the first format, whose attention is in floats, it was 2.4 after 128 tokens and 3.5 after 512, in one round. One document reads 135 MB at 11 GB/s, which is what a product of one row reaches here.

**Whole commands,** in seconds of `capline try`. The release and this give the same bytes from a file of the first format.

| | `525c1981` | first format | converted again |
|---|---|---|---|
| MiniLM, 400 mails of 256 tokens | 11.0 to 11.3 (two rounds) | 7.3 to 8.4 | the same arithmetic |
| the same, without AMX | 9.3 to 9.9 | 9.8 to 10.4 | |
| 100 of them, on AVX2 | 9.5 to 9.9 | 8.4 to 9.5 | |
| SmolLM2, 24 mails of 1,500 characters | 12.0 to 13.7 | 8.4 to 9.2 | 6.8 to 7.7 |
| the same, without AMX | 12.2 to 14.7 | 12.1 to 14.7 | 10.6 to 14.2 |
| 8 of them, on AVX2 | 15.8 to 19.3 | 14.5 to 20.1 | 15.7 to 20.3 |
| SmolLM2 with reasons, 64 short texts | 19.9 to 21.6 (two rounds) | 10.4 to 12.3 | 9.6 to 9.8 |
| the same, 8 texts | 3.0 to 3.3 | 3.2 to 3.6 | 2.7 to 3.0 |
| the same, 1 text | 0.94 to 1.02 (two rounds) | 0.84 to 0.92 | 0.84 to 0.88 |

Rounds in which the release compiled its module again are left out. **A small job gains little, or loses a tenth,** since each further sandbox takes 0.27 s to start, most of it in wazero's validation.
MiniLM took 16.6 to 18.3 ms a document against 32.9 to 37.0 for ONNX Runtime's 8 bits, which is 1.98 to 2.02 times. SmolLM2, on 13 mails of 543 tokens, took 318 to 365 against 1,111 to 1,409, which is 3.4 to 4.2 times.

| change, by itself | gain |
|---|---|
| AMX for products of bytes, in both sets | SmolLM2 at 512 tokens from 333 to 206 ms, and MiniLM from 21.8 to 16.9 |
| scaling a pass's sums during the next, in strips of 128 rows | MiniLM from 18.9 to 17.9 ms. Nothing on SmolLM2 |
| one row on the vector unit, and not on AMX | a step of one document from 15.2 to 12.8 ms, and nothing on a quiet core |
| fetching a few rows' weights 8 KiB ahead, and not a panel | a step of eight from 27.9 to 26.8 ms |
| keeping the rewritten module beside its machine code | a sandbox starts in 0.27 s, from 0.61 |
| a seat opens only once waiting has paid for its sandbox | 8 texts from 3.6 to 3.9 s, to 2.7 to 3.0 |
| huge pages for workspaces | nothing that showed through the noise. They stay, at one line |
| fetching AMX's outputs' lines first, as helps AVX-512: a wrong guess | none |
| letting an empty seat keep its workspace for eight batches: another | none, so it is freed at once |

AMX made 1,450 billion products a second in a bare loop on a quiet core, and 600 beside a busy thread. `linear` makes 315 to 450 with its rounding and activation, against 200 to 220 for AVX-512.

## To measure again
```sh
taskset -c 3 go test ./internal/inference -run '^$' -bench 'Reading|Generating' -model "$PWD/smol.model"
taskset -c 3 llama-batched-bench -m smol-q8_0.gguf -t 1 -tb 1 -c 8192 -npp 128,512 -ntg 32 -npl 1,8
taskset -c 3 scripts/compare-models speed sentence-transformers/all-MiniLM-L6-v2 embed mail.jsonl --documents 1600
go test ./internal/worker/tensorhost -trials 500
```

## Trust
On a real cluster, three workers of one core each ran SmolLM2 with reasons on 64 texts, eight at a time. One was paused, and another's back end was killed. The rows equalled those of `try`, and nobody was outvoted.
A fourth worker, of the release, stayed connected and got none of the job. NEON has run only under QEMU, and the back end's process only on Linux.
