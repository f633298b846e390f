# Go writes the GPU's kernels, and a simulator runs them

*This still holds.*

**Problem.** Two owners' results must agree to the bit, so a GPU must give a processor's bits. CI has no GPU.

**No kernel has run on one.** An H200 was asked for five times, and none could be had. The prototype has not run on one either.
The simulator embodies one reading of NVIDIA's instructions, so a misreading would be in both. The [checks at run time](gpu-driver.md#what-is-compared) are what stands between that and a wrong result.

## The language

A model's study tried these, and wrote the prototype from which the products and both older attentions come.

| option | what it found |
|---|---|
| CUDA C, by clang 14 with no toolkit | It works, but fused a multiply and an add until given `-ffp-contract=off`. It adds a language, and checked-in output |
| Vulkan | In software, lavapipe 22.3 got 8,882 of 32,768 `fma` results wrong, and 26.2 nearly every multiplication, division and root of a subnormal number. No real driver was tried |
| **PTX, written by Go at run time** | Chosen. Each float operation names its rounding. The prototype gave the processor's bits in 5,280 simulated trials. It covers only NVIDIA |

The study also counted that the first set would move 1.0 GB over the bus, in 602 round trips, for one SmolLM2 document of 512 tokens. So only the second set runs on a GPU.

## Shapes

All are chosen by arithmetic, and none by a measurement on a GPU.

- **A step has a table of its documents,** so one launch serves a batch whose workspaces lie apart. A product's rounding gathers all their rows, and notes where each row's outputs go. All tables and written numbers cross the bus in one copy, and all fetched ones in another.
- **A product reads the weights as the data has them,** since a word of a panel is what a lane of `mma.sync` wants. Hopper's `wgmma` is left out: no consumer's GPU has it.
- **A cache lies as a warp of `Recall` reads it,** so that kernel needs no shared memory and no barrier. Its sums start from the bits of 1.5 × 2²³, which makes them floats by a subtraction. Heads that share keys fill a warp together, for the sake of generating.
- **`Normalize` is one kernel for all widths.** The prototype compiled one for each, and took at most 12,000 numbers.

## What was tried

| check | result |
|---|---|
| `-trials 260 -seed 1000`: ten operations, with Turing's instructions and Ampere's, half of them hostile | 0 of 5,200 differ |
| one layer of MiniLM's, SmolLM2's, Qwen 0.5B's and Llama 8B's shapes (`-real-shapes`): three documents in a batch after a prefix, a further token, and fresh seats | equal |
| the trained MiniLM through `capline try --gpu` and the mock driver, with either attention, on two short texts | the same rows as without |
| `ptxas` 12.9, on 60 kernels for each of sm_75, sm_86 and sm_120 (`-ptxas`) | All assemble. Four spill registers, by 20 to 436 bytes |
| six planted faults: no barriers, a short wait for copies, a wrong bit in a constant, a wrong sign, an unfused sum, a NaN that passes | Each is caught before its kernel is used |
| a last bit that goes wrong later, in each of nine operations | Each is caught in its first batch |

## Speed

There is no figure. These are the study's ceilings for an H200, by its datasheet, in tokens a second at 512 tokens. The first needs `wgmma`, so these kernels will reach less.

| | 8-bit roofline | with attention in floats | bf16 |
|---|---|---|---|
| SmolLM2-135M | 8.6 M | 2.7 M | 3.4 M |
| Qwen2.5-0.5B | 2.7 M | 1.45 M | 1.07 M |
| Llama-8B | 141 k | 110 k | 56 k |

Whoever first has a GPU should run the three commands in [the manual](../docs/testing.md#models-and-gpus). The likely next steps are to fuse a product's rounding into the operation before it, to prepare a batch while the last runs, and to share a long cache among warps when generating.
