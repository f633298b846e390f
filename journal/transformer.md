# A transformer in the sandbox

## The problem
A six-layer BERT of MiniLM's shape takes 1.3 billion multiplications for 128 tokens, and an 8-bit build had run at 6.3 times its native time. The aim was 3.
No trained weights were at hand, so they are random, with MiniLM's own vocabulary for the check of accuracy. Time does not depend on them.

## The roofline
wazero compiles WebAssembly's vectors to SSE, with no fused multiply and add. On a core that starts two vector multiplications a cycle:

| | products a cycle | against native floats |
|---|---|---|
| WebAssembly, floats | 8 | 4 times slower |
| WebAssembly, `i32x4.dot_i16x8_s` | 16 | 2 times slower |
| AVX-512, floats | 32 | |
| AVX-512 VNNI, 8 bits | 128 | 4 times faster |

So floats cannot meet the aim, and Go, which makes no vector instructions for WebAssembly, is out. Eight bits would gain nothing in the sandbox, since they must be widened to 16 first.

## What was chosen
**C with 16-bit integers.** Each row of weights or activations is scaled to a length of 32,760. Every element then fits in 16 bits and every dot product in 32, whatever the width,
and an element keeps about 12 bits. Attention goes through the same loop. The sums are exact, and the rest uses only operations that round alike everywhere.

Each figure is the least of five rounds on 100 emails, taken by turns on one core (`experiments/transformer/native.py`). The host's load was 60 to 280 on 32 cores, so compare within a column.

| ms a document | first | second | third | fourth |
|---|---|---|---|---|
| **the product** | | **46.9** | **56.0** | **47.1** |
| the inner loop in C (`in-c.patch`) | 97.7 | | 85.8 | 87.2 |
| the last layer for all tokens, as the native runs do it | | | 59.2 | 51.1 |
| PyTorch | 45.2 | 50.0 | 42.6 | 50.1 |
| ONNX Runtime | 20.3 | 23.1 | 21.1 | 22.4 |
| ONNX Runtime, 8 bits | 8.7 | 9.3 | 9.5 | 9.2 |

The inner loop is 77% of the time, and its machine code has nothing to spare: 26 instructions for 64 products. **Native 8-bit code stays out of reach** until wazero has wider vectors or a dot product of bytes.

## What failed
**The inner loop in C.** wazero checks a load's bounds unless it has checked a higher offset from the same pointer, so the loop read each stride backwards, through `volatile`.
clang 14 kept that order of loads, but added each offset to the pointer first, so every load was checked, with a taken branch. It also regrouped the sums, which were then spilled.
A page of WebAssembly's assembly give the loop two checks a stride and no spill of a vector, with any clang.

## Accuracy
On the 6,046 emails of the SpamAssassin corpus, against PyTorch in floats, the median difference of a score is 0.002 and the largest 0.009. 26 labels differ, each with scores within 0.004.
A random model hardly tells documents apart, so its classifier is scaled up about 15 times, and the error with it.

One email was 0.19 out. Its Big5 bytes happened to be UTF-8 for an unassigned character, which BERT takes for an unknown word and the module had dropped.
Otherwise the module has no knowledge of Unicode: `convert.py` asks the model's own tokenizer what each code point becomes, and puts the answers in the data.

## The walk
From a release archive, 12 workers took those emails through the model, and the DAT overlay was byte for byte that of `capline try`. The audit passed.
