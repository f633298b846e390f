# Attention is two products of bytes, and weights keep 8 bits

*This still holds.*

## The problem
The first set's `attend` sums chains of float32 multiply-adds, which a GPU's tensor cores cannot reproduce. A model's study found that it would take 22% of Llama 8B's time
at 512 tokens and 53% at 2,048, by the H200's datasheet. On a processor it was 39% of SmolLM2's time at 512 tokens once AMX did the products, and a generated token left most of its lanes idle.
The second set is frozen, so its accuracy had to be settled first. So had weights of 4 bits, since an 8B model of 8 bits does not fit a GPU of 8 GB.

## What was chosen
`store` and `recall`, which `internal/lab/tensortrial/definition.go` states one number at a time.

| choice | why | what lost |
|---|---|---|
| queries, keys and values in 8 bits, with a scale for each row and head | cached keys stay valid, in a quarter of the memory | 13 bits for queries and keys is closer, at four products of bytes for one |
| queries and keys are rotated by Hadamard's matrix of 64 | it nearly halves SmolLM2's error | two heads of 32 share a band, and are not rotated: that lost MiniLM under 0.0001 of its cosine |
| one scale for all of a query's weights, which have 15 bits | both sums are of integers over all keys, so they have no order, and the existing tiles of every instruction set serve | the study's 8 bits with a scale for each 64 keys. It is no closer, and a processor would need two maxima across lanes for each 64 scores. 7 bits with one scale are too few |
| the logarithm of a value's scale is added to its key's score | the weights then carry that scale, and one pass finds their largest | a second pass for the largest of weight times scale |
| caches are opaque | each back end lays them out as it likes, and no module can put a NaN among the scales | rows of bytes in the workspace |
| a hidden key has no effect, even if it is infinite | the first set lets it reach the other queries of its 64 | |
| `attend` stays in the set | converted files of the first format give the same bytes, and a layer that 8 bits cannot serve keeps its floats | a second mode with 16-bit keys |

The study also proposed to do without subnormal numbers, for AMD's and Apple's sake. That would change `linear`, and with it the bytes of earlier files, so it was not done.

## Accuracy
Simulated in PyTorch on trained models, against their floats. SmolLM2-135M read 13 conversations of 64 to 1,907 tokens: the converter's samples and Enron mail.
Log odds are those of the two likeliest tokens, at the last 32 places. A score is the converter's, whose check allows 0.04 on average and 0.15 at worst.
The encoders read 33 texts, and have their least cosine, for which the check asks 0.995.

| rounding | SmolLM2, log odds | its scores, mean and worst | MiniLM | e5-small | DistilBERT |
|---|---|---|---|---|---|
| matrices in 8 bits | 0.097 | 0.020, 0.039 | 0.9982 | 0.9998 | 0.9998 |
| only attention, as chosen | 0.046 | 0.011, 0.018 | 0.99996 | 0.9997 | 0.99999 |
| the same, unrotated | 0.083 | 0.015, 0.044 | | | 0.99999 |
| the same, with 13-bit queries and keys | 0.018 | 0.004, 0.009 | 0.99998 | 0.99999 | 1.00000 |
| only attention, with 8-bit weights for each 64 keys | 0.046 | 0.010, 0.020 | 0.99993 | 0.9997 | 0.99998 |
| only attention, with 7-bit weights | 0.124 | 0.026, 0.065 | 0.9990 | 0.9969 | 0.9993 |
| **matrices and attention, as chosen** | **0.108** | **0.022, 0.072** | **0.9980** | **0.9995** | **0.9997** |
| matrices in 6 bits, with a scale for each 64 | 0.245 | 0.035, 0.091 | 0.9903 | | 0.9950 |
| matrices in 4 bits, likewise | 1.04 | 0.147, 0.317 | 0.839 | 0.971 | 0.962 |

The study found 0.10 for the matrices, 0.002 for attention in 13 bits and 0.033 for 8, on four texts of its own.
The real converter's check gave SmolLM2 0.0114 and 0.0247 with attention in floats, and 0.0201 and 0.0345 in integers.

**Weights of 4 bits fail the check on all four models, by a wide margin, so the set has none.** They were rounded to the nearest after the converter's smoothing and rotation.
Not tried: rounding that compensates its errors on sample text, as GPTQ does, which would have to make the error about four times smaller, and models of 8B, which are known to lose less. None could be had.

**Qwen2.5-0.5B could not be had either.** Its first layers are known for large biases in their keys, beside which 8 bits cannot tell keys apart. So the converter estimates, for each layer,
the noise that rounding adds to a score, from the lengths of its queries and keys on public text. SmolLM2's 135M and 360M have 0.02 to 0.06, and a layer over 0.15 keeps its floats.
A test plants such biases in a tiny model. If the check still fails, the converter tries floats in every layer before it tries 16 bits.

## Speed on processors
One core of an Intel Xeon (Emerald Rapids) VM whose other threads were busy. Each operation's least time over many runs is summed, in milliseconds a document.

| attention, with storing | first set | `recall` | whole document, first set | with `recall` |
|---|---|---|---|---|
| SmolLM2, 512 tokens, AMX | 81 | 51 | 197 | 162 |
| DistilBERT, 256 tokens, AMX | 8.0 | 10.4 | 39.2 | 42.0 |
| the same, AVX-512 | 7.9 | 11.9 | 57.3 | 63.4 |
| MiniLM, 256 tokens, AVX-512 | 4.8 | 8.4 | 19.9 | 24.0 |
| the same, AVX2 | 10.8 | 17.3 | 84.9 | 91.3 |

**A wrong guess was that one attention would serve encoders too.** Theirs was already in 16-bit integers, with one scale for 64 columns, which costs almost nothing to find.
So the converter keeps that wherever it applies, and gives an encoder `recall` only for heads of 128 or more, or over 1,024 tokens. On a GPU `recall` takes half the products, by counting.
If a measurement bears that out, `suits_encoder` is the one place to change.

Packing four keys' weights into a word with shifts, in place of narrowing each, and rounding 32 queries a step at a time, took MiniLM's `recall` from 5.4 to 4.3 ms. They were not timed apart.
