# The host does a model's arithmetic, with equal bits on every processor

*This still holds,* for the first set. The second keeps its arithmetic, and adds [batches](batching.md) and [attention in bytes](attention-in-integers.md).

## The problem
WebAssembly's vectors have 128 bits and no fused or 8-bit product. A module made at most 36 billion products a second, on a core that can make 435.
Two owners' results must be equal byte for byte, which rules out the usual libraries: their sums follow the width of a register.

Unless it says otherwise, a figure is from one core of an AMD EPYC (Zen 5) VM whose load average was 45 to 230 on 32 cores. Variants ran document by document in turn, so their
ratios hold. The times themselves are too long.

## What was chosen
One frozen set, `capline_tensor_1` ([the manual](../docs/functions.md#tensor-operations)). Loops in Go define it, and a generator writes them for four sets of instructions.

| choice | why | what lost |
|---|---|---|
| 8 bits with one scale a row, after a Hadamard rotation of 64 | simulated on trained models, rotation took MiniLM's cosine from 0.9977 to 0.9996, and SmolLM2's error in log odds from 0.16 to 0.06 | a scale for each 128 inputs is 5 to 17% slower. 16 bits run at half the speed with VNNI, and as fast with AVX2. Both stay in the set, for models that need them |
| a gain for each input, before the rotation | one multiplication allows random signs and smoothing | |
| activations and the gate inside the product | the tile is still in the first cache | separate operations, as in the prototype |
| attention with a query in each lane, over chunks of 96 keys | keys are read where they lie, a softmax crosses no lanes, and scratch has a fixed size | the prototype transposed all keys at each call, so for each generated token, into scratch that grew with them |
| negative infinity in place of a NaN | the sign of a new NaN differs between amd64 and arm64. This costs one instruction, and a failure still shows | a canonical NaN costs two |
| AVX2 widens bytes to 16 bits | `VPMADDUBSW` saturates, and is only 107 against 95 billion products a second | |
| scratch counts as the process's overhead | it depends on the cores, and `--function-memory` must fail alike everywhere | |
| a generator of our own | avo has no arm64, and Go's assembler no VEX form of VNNI | |
| a worker with only the Go loops names no ability | one MiniLM document and its trial took 20 s, against 1.7 | |

## Against the roofline
A core's limits, in billions of products a second, are 435, 219 and 95 for bytes with AVX-512 VNNI, AVX-VNNI and AVX2, and 108 or 54 for floats.
MiniLM at 256 tokens takes 2.72 billion products of bytes and 0.30 of floats. SmolLM2 135M at 507 takes 52 and 4.3.

The table is from one core of a heavily loaded AMD EPYC (Zen 5) VM, with the processor's limit in brackets. The first five rows are billions of products a second,
from `go test -run '^$' -bench . ./internal/worker/tensorhost`, and the last two are a document's processor time.

| | AVX-512 VNNI | AVX-VNNI | AVX2 |
|---|---|---|---|
| `linear`, 8 bits, 512 × 896 × 4,864 | 339 (435) | 153 (219) | 60 (95) |
| `linear`, 16 bits, 128 × 384 × 1,152 | 149 (218) | 74 (109) | 62 (95) |
| `linear`, 8 bits, one row, which memory bounds | 15 (26) | 17 (26) | 18 (26) |
| `attend`, causal, 512 tokens | 55 (108) | 26 (54) | 31 (54) |
| `attend_rounded`, 256 tokens | 66 (218) | 38 (109) | 29 (95) |
| MiniLM, 256 tokens, ms | 21 (7.6) | 36 (15) | 53 (32) |
| SmolLM2 135M, 512 tokens, ms | 248 (160) | 497 (320) | 992 (630) |

To time a whole command on fewer instructions, set `GODEBUG=cpu.amxint8=off` for AVX-512, `GODEBUG=cpu.avx512f=off` for AVX-VNNI, or `GODEBUG=cpu.avx512f=off,cpu.avxvnni=off` for AVX2.

Through `capline try`, MiniLM ran at 1.66 times the speed of ONNX Runtime's 8 bits (rounds: 1.66, 2.11, 1.61), and SmolLM2 at 1.86 (1.86, 1.83, 1.91).
ONNX Runtime was not run on AVX2. Against [its fastest export](models.md#a-fair-peer), over 1,600 documents, MiniLM's ratio was 1.28.

| change, by itself | MiniLM, ms | SmolLM2, ms |
|---|---|---|
| the activations' pages are read from the image again after a call, and not mapped afresh | 19.6 to 18.0 | 335 to 298 |
| a tile fetches its outputs' lines before it starts | 20.1 to 19.6 | 277 to 271 |
| a decoder takes 256 tokens at a time, not 512 (128 gave 272, and 64 gave 305) | | 298 to 267 |
| an encoder's feed-forward part takes 64 to 128 rows at a time, to stay in the second cache: a wrong guess | 18.0 to 17.9 | |

Before the second of those, MiniLM's time was 40% products of bytes, 18% attention's products, 10% the kernel, 6% the module, 5% rounding, and 3% each for powers,
GELU and transposing.
A product of one row reads weights at 15 to 20 GB/s, where a plain loop read 26.

**Several cores** split the outputs, and never a sum. They sleep between operations, since a time limit counts every thread. On the busy host they gained little:
a decoder's layer of width 576, 896 and 2,048 ran 1.2, 1.3 and 1.5 times as fast on two, and 1.1, 1.5 and 1.8 on four, in the better of two runs (`BenchmarkCores`).
SmolLM2 took 47% more processor time on four. On a quiet machine, whose one core was four times slower and whose instructions were not recorded, the two wider layers
ran about 1.7 times as fast on two, and 2.3 to 3.3 on four. The narrowest gave 1.6 and 2.1.
So a document borrows only idle cores, only near its job's end, and only for 512 MiB of data.

**Compiled modules** are kept in the user's cache folder, by module and by build of the program. `plan --model` went from 4.1 s to 0.7, up to its call to the cluster.

## Attention in integers
It was first thought that rounding keys and queries would take back most of what 16-bit products gain. That assumed a scale for each row.
With about 13 bits, one scale serves all the rows of 64 columns, so rounding is one pass for the peak and one to write, and costs under 2% of a document.
Attention's products then take half the time, and MiniLM 10% less. On AVX2 attention is no faster, since a product of words is two instructions there.

| choice | why | what lost |
|---|---|---|
| queries and keys within ±5,792, values within ±2,730, weights up to 8,192 | no sum over a head of 64 or a chunk of 96 passes 2³¹ | 8 bits would by arithmetic gain 5% more, but drop every weight under 1/510 of the highest. Not built |
| a key of a chunk's first half is paired with one of its second | weights are packed where their scores lay, and values need no transposing | neighbours, which would need another buffer |
| another import, `attend_rounded`, added before the set's first release | the others' results stay as they were | changing `attend`: a shared scale makes a row depend on its neighbours, which a decoder's cached keys cannot allow |
| only for an encoder whose matrices have 8 bits | a model that fails the converter's comparison gets 16, and with them floats | |

The mean cosine with PyTorch, with attention in floats and in integers:

| model | mails | floats | integers |
|---|---|---|---|
| all-MiniLM-L6-v2 | 6,046 | 0.9996 | 0.9996 |
| paraphrase-multilingual-MiniLM-L12-v2 | 41 | 0.99982 | 0.99982 |
| e5-small-v2 | 41 | 0.99985 | 0.99985 |
| BERT, RoBERTa and XLM-RoBERTa at their base size, pooled by the mean | 41 | 0.99985, 0.99981, 0.99999 | 0.99986, 0.99981, 0.99999 |

## Trust
The sandbox checks that each argument lies in the memory, `tensorhost` checks shapes and overlaps before it writes, and `vector` checks again, so that no argument takes
its assembly outside a slice. Tests run hostile arguments and awkward floats between guard pages, on every set and on used and new scratch. A digest ties amd64 to arm64.

- Fuzzing the imports found in 21 s that `linear` did not compare its operands' counts of rows. Go's bounds stopped the write. The trials between guard pages had missed it
  in 30,000 runs, since all sets did the same wrong thing, within one large slice. After the fix 2.5 million runs found nothing.
- NEON has run only under QEMU, so its speed is unknown. No Intel processor has been tried.
- Subnormal numbers can make some processors slow. That meets the time limit, and changes no result.
