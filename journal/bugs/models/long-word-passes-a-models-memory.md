# A document of invalid bytes passed a model's memory

A model that read the code gave the lead.

**How it showed.** With `--encoding raw`, 1 MiB of invalid bytes made SmolLM2's module run out of memory under its own default limit.

**Cause.** They are read as 3 MiB of U+FFFD, which is one word. BPE took 36 bytes for each byte of it, and more as its lists grew.

**Fix.** For BPE, `Tokenizer.beginning` reads at most 64 KiB past the bytes that the wanted tokens need.

**Test.** `TestAWordOfInvalidBytesTakesLittleMemory`. The comparison of ten tokenizers still has its words of a million bytes.

**Cost.** Unigram still reads a whole word, since its end can change its first token.
