# Models with no compiler

*This still holds.*

## The problem
To run a model, a customer had to write its tokenizer again in C or Go. The one example read only BERT, needed clang, and ran at an eighth of ONNX Runtime's speed.
The host's tensor operations mend the speed, but had seen only random weights.

## Rounding
`experiments/models/rounding.py` simulates each way in trained models, on SpamAssassin's mail, half of it without headers.

| | MiniLM's least cosine, 202 mails | DistilBERT's mean error in log odds, 152 | SmolLM2-135M's, 41 |
|---|---|---|---|
| one scale for all of a matrix's inputs, as in ONNX Runtime | 0.9836 | 0.179 | 0.570 |
| one scale a row | 0.9959 | 0.074 | 0.158 |
| one for each 64 inputs | 0.9987 | 0.036 | 0.096 |
| **one a row, after a Hadamard rotation of 64** | **0.9992** | **0.026** | **0.062** |
| and random signs | 0.9991 | 0.027 | 0.064 |
| and signs, with a rotation of up to 256 | 0.9991 | 0.028 | 0.086 |
| and signs, with smoothing | 0.9993 | 0.024 | 0.070 |
| 16 bits | 1.0000 | 0.001 | 0.002 |

The rotation beats small groups, and is faster than they are. 16 bits are kept for a model that fails the converter's comparison.

**From that table smoothing looked useless, which was wrong.** SmolLM2-360M then failed the comparison at 8 bits. One pair of logits on 41 mails had been too noisy a measure.
The divergence from floats over the whole vocabulary, at 100 positions, in thousandths of a nat:

| all matrices | weights alone | inputs alone | gains from the weights' lengths | from those and the norms' gains | **from inputs measured on a fixed text** |
|---|---|---|---|---|---|
| 2.00 | 1.24 | 1.07 | 2.19 | 1.82 | **0.81** |

The last three also centred the output matrix, which by itself gained nothing. So decoders are smoothed, on a text in the converter, at no cost as they run.
The worst of the converter's samples went from 0.093 to 0.045 for that model, and from 0.066 to 0.031 for the smaller.
On 300 mails under one prompt the smaller gained nothing: its mean went from 0.022 to 0.026, and its worst from 0.090 to 0.082. Two machines' conversions of one model may differ in their bytes.

## A fair peer
`docs/performance.md` has the comparison. Two first figures flattered us.

| MiniLM in ONNX Runtime, 8 bits, 256 tokens, in turn on a busy host | ms |
|---|---|
| PyTorch's default export, which searches attention for NaNs | 40.0 |
| plain attention; or that fused by ONNX Runtime's own optimizer | 29.6; 29.5 |
| Xenova's published build, in which no SkipLayerNormalization forms | 22.3 |

The script turns that fusion off, and so matches the last. And the script subtracted a shorter run to leave out seconds of start-up, by which the decoder once seemed faster than the core's limit.
It now times the whole command.

## Start-up
| `try --model` spent | now |
|---|---|
| 3 s or more on the compiler's trial | none. `try` opens no job, and the module is Capline's own, so CI compares its engines. `submit` and `rerun` still try it on the customer's documents |
| by arithmetic 1.2 s a GB on hashes | only `--with function`, which shows them |
| about 3 s on compiling, once for each build | the same. The converter's comparison has usually paid it |

One mail under MiniLM went from 1.6 s to 0.53. Half of the rest is rewriting the module. To keep that too would be a second file of trusted code in the cache, for 0.23 s.

## The last third of MiniLM's time
The two kernels of products take 10.4 ms of about 15, where the core's limit is 9.0. The rest is many small things. These are samples of `perf`, in ms a document, from three or four runs each on a busy host.

| change, by itself | before | after |
|---|---|---|
| a warm page that is empty in the image is cleared, and not read: the kernel and Go's runtime | 2.1 to 2.2 | 1.4 to 1.9 |
| a row loop's parts take their steps in turn: powers and GELU | 0.96 to 1.09 | 0.86 to 0.99 |
| an encoder runs a few words as it starts, so that no call fills the allocator's and JSON's caches: the module and the kernel | 2.1 to 2.5 | 1.8 to 1.9 |
| all after attention in blocks of 66 rows; and a pitch of an odd number of lines | | no gain |
| one check for a tall tile, and not one for each six rows | | 1 to 3% of a product at best, and nothing in attention. It was taken later |

With its start, MiniLM ran at 1.45 and 1.38 times ONNX Runtime's speed on 1,600 mails, beside a third round in which other work doubled the peer's time.
On 1,000 mails and a core that was better shielded it gave 1.41, 1.24 and 1.30. SmolLM2 gave 1.96 and 1.82 on 60, with a third round spoiled likewise.
By count of instructions, attention in 16 bits was put at a gain of about 5%, which was half the truth.

**On a quieter host it missed 1.25.** Five rounds of 1,600 mails at `bdb23ea9` gave 1.15, 1.16, 1.20, 1.18 and 1.25. Capline's times were about as before, and the peer's shorter, so the busy host seems to have flattered us.
The two kernels were 62% of the samples, the system and rounding 6% each, and the module 4.5%.
Builds that share one core at the same time meet the same noise, and their processor times then compare within 1%. By that, tall tiles gain 1.4 to 2.2% of the whole command, and a rotation whose parts take their steps in turn gains nothing.

## From 1.18 toward 1.5
The products of bytes were near the core's limit, and so were attention's products of floats, at 19% of the time. Only narrower numbers could shorten those:
[attention in integers](tensor-operations.md#attention-in-integers).

| change, by itself | of the command's processor time | how measured |
|---|---|---|
| attention in 16 bits | 10% less | builds that share one core at the same time, 400 mails |
| tall tiles | 3% less, where it was 2% before | the same |
| a document that is valid UTF-8 is not decoded | 1.2% less | the same |
| a norm's rows take each step together | 0.3% less, and nothing by the first method | `perf`'s samples, over those of the products of bytes |
| rows are fetched a page ahead as they are rotated or added | 0.5 to 1.1% less | the same |
| six rows are rotated before any is rounded; all after attention in blocks of 132 or 66 rows | no gain | both |
| a timer slack of 2 ms | no gain. Go's monitor thread had 2.4% of the samples only because the busy host stretched the run, and otherwise takes 0.4% | the first |
| **all that was taken** | **15% less** | the first, 1,600 mails |

By arithmetic the quiet host's 1.18 would become 1.39. Five rounds on a host with a load of 70 to 150, before the fetching ahead, gave 1.39, 1.16, 1.49, 1.48 and 0.48.
Beside ten recorders, five more gave 1.63, 1.60, 1.41, 1.57 and 1.39. On an idle host five gave 1.80, 1.66, 1.73, 1.37 and 1.38.
ONNX Runtime took 20 to 28 ms there, and 18 to 19 on the day of the 1.18, so other tenants probably flatter the larger ratios. We take 1.4 for the figure.
With AVX-VNNI the gain was 12%, and with AVX2 4.5%, on 150 mails.

**1.5 is still missed.** Products are now 57% of the time. Attention's softmax, rounding and transposing take 8%, rounding for the matrices 7%, the module 4%, norms 3%, Go around the tiles 3%, GELU 2.4%,
undoing a call 2.3%, and the start 2% of 1,600 mails.

## Equal bytes
CI runs the module on three tiny models, with every set of instructions and in the interpreter, against one digest. For arm64 under QEMU that takes 30 s, in the test's own process, since the emulator starts no other.
The whole of `capline try` was also run once under QEMU, on three mails with MiniLM, and gave amd64's bytes. So did amd64's three sets on 1,000 mails with MiniLM and 60 with SmolLM2.

## Other models
Eight more published models and 26 made-up ones were tried: cased BERT and RoBERTa in sharded 16-bit files, poolings, dense layers, scalings of positions, biases, chat templates and `.bin` weights.

| what | it did | now |
|---|---|---|
| `truncate_dim` | crashed the converter | the embedding is shortened |
| LongRoPE | failed the comparison, with no cause named. Its positions depend on the text's length | it reads at most its first length |
| a dense layer with a residual | was left to the comparison | refused by name |
| the README's command, on a busy host with 32 cores | had not ended after 6 minutes and 340 s of processor time, in which PyTorch's threads spun for each other | they sleep: 49 s, and 20 |

MPNet, a mixture of experts, and pooling by weights, by the last token or in two ways are refused by name. The rest matched at 8 bits. No BGE or trained RoBERTa classifier could be had.
The README's commands then worked as written in a fresh clone, on 300 mails and, with the cap that they suggest, on 12. Its `pip install` takes 6 GB on Linux, nearly all for graphics cards.

## Tokenizers
Hugging Face's library takes Unicode's tables from several others, which need not agree with Go's. So the converter asks the original about every code point, and writes tables, and a regular
expression becomes classes of characters that its own engine listed. Vocabularies are hash tables in the file, probed through the host, so nothing is built as the module starts.
Only a beginning of a long document is tokenized. A mail takes 60 µs natively, and all of the module's own code is 5% of MiniLM's time.

- A beginning at first ended after 64 KiB of one word. Unigram's first token depends on where a run of 200,000 `x` ends, so a word is now never cut.
- sentence-transformers puts a text in the chat template if the tokenizer has one, which a comparison of tokens did not show. Such a model is refused.
- No trained Qwen or Llama could be had. Their tokenizers' steps are tested over SmolLM2's vocabulary or a trained one, and their layers on random weights.

## How the module ships
| option | why not |
|---|---|
| built on the user's machine | needs Go |
| inside each converted file | a fix would need every model converted again, and the Python package would hold a built file anyway |
| **committed, and embedded in `capline`** | costs the repository 0.96 MB for each change. CI checks that it is what its source builds to |

The converter compares through `capline try`, so it checks the very code that volunteers run. It leaves a decoder's weights mapped, and widens each only while it is used:
a Llama of 8 billion weights, all zero, was written in 72 s and run in PyTorch within 2.7 GB of its own memory.

## Eight billion weights
`experiments/models/random_llama.py` makes such a Llama with random weights. All this is one run, on a host with a load of 500 to 900, so its times are far too long.

| step | what came of it |
|---|---|
| `convert`, at 512 tokens | 8.6 GB, in 20 minutes, mostly PyTorch's. Scores differed from floats by 0.017 on average, and 0.032 at most |
| `plan`, and `submit` | 106 s, and 165 s. The interpreter finished no document of the trial |
| two real workers, with the default disk and memory | fetched it from placers, and labelled ten mails. The audit passed, and the rows were `try`'s, byte for byte |
| one worker's sandboxes were killed in a task | it checked the file again, and carried on from its saved document, with no further draw |

## Parameters
| where | what is wrong with it |
|---|---|
| sealed in the terms | the directory keeps every job's terms for good |
| in the manifest, or a blob beside it | a placer can spoil those, and they outlive the job's key |
| with the wrapped secret | 32 KiB a job in two logs and the feed |
| **after the job's key, in its blob** | one more read when a leader takes the job up |

They go to the ledger in the call that has the secret, and to a machine in the reply that has a key. A plain hash in the terms would let a placer confirm a guess at a prompt,
so the digest is keyed by the upload's secret, which also lets a repeated rerun be known. A module's refusal may quote them, so its text is kept out of errors, which workers log.

A quotation is 200 letters in a row. That is a guard against a slip, and a paraphrase or a shorter document passes it. A rerun has no documents but its sample.

## Reasons
Asked why, SmolLM2-360M repeated its label, on three mails of three. With its reply begun by "Because" it wrote a sentence for each, though one argued for the other label.

## What was given up
The example left out a mail's headers. A converted model reads what the original would, so raw mail can spend all its tokens on them, and its row then says `truncated`.
`scripts/bugs/worker/transformer-ignores-the-body` is that example's script, ported to `--model`.

## Wrong answers that the comparison could not see
The converter compares Capline with the library, so it passes whatever both get wrong. Each of these gave rows and exit code 0.

| what | how it showed | the rule now |
|---|---|---|
| A label that began another had to end the reply, and the others did not | SmolLM2-135M said `Yes` to four texts of four, at 0.53 to 0.75. With a third label, `Yes and no`, it said `No` to all at over 0.999, since it hardly ever stops after "Yes" | A reply counts for the longest label that it begins with. A new label then takes its score only from the one that begins it |
| `bert-base-NER` as `classify` | Its head for words has the names of a head for texts. It matched within 0.002 | The architecture in `config.json` must be for whole texts |
| An embedder whose weights have other names | The library drew them at random | Weights are read by one function for all tasks, which refuses missing ones |
| A cross-encoder as `embed` | The library guessed mean pooling. The cosine was 0.9999 | The model must name its pooling |
| Parameters saved as Windows-1252 | They were read as documents are, so each accent in the prompt and labels became U+FFFD | Refused |
| Batches under two embedders, both of 384 numbers | `results` wrote one file | Vectors share a job only if their data is the same, and a file only beside a column that tells them apart |
| Batches under two prompts | The same | Mending a function is what `--failed` is for, so this is allowed, and the summary says how many made the rows |

Making every label end the reply would also be even, but would score only the few replies that stop at once.

The tokenizers held: 28 odd documents, such as 900,000 dashes, 340,000 of U+FDFA, special tokens and lengths around the limit, gave Hugging Face's tokens
under WordPiece, Unigram and BPE, but for a byte order mark, which Capline drops on purpose.

A key's blob that is cut after the key stops its job, which never runs without its parameters. The status then says to repeat the command, but `submit` did nothing for a job whose upload was whole:
only the Go client's repeat had been tested. Every repeat now goes through one function, which gives the secret and the data again.
