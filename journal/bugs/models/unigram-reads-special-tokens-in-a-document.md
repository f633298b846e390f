# A Unigram tokenizer read special tokens in a document

A model that tested the converter found it.

**How it showed.** One document with `</s><s>` gave the tokens of a conversation of three turns.

**Cause.** The search for added tokens passed over them, and the vocabulary, which lists them too, then found them. BPE could do the same, by a merge or as a whole word.

**Fix.** For a prompt, `Tokenizer.ReserveSpecial` bars special tokens from the vocabulary and from the results of merges, in all three kinds. It is in the module, so files that are converted already are mended too. At first it barred single characters as well, which dropped every `!` under a model that pads with that.

**Test.** `test_a_word_does_not_become_a_mark_through_the_vocabulary` in `python/tests/test_chat.py`.

**Cost.** A model is refused if a mark is also its token for what is unknown, or a single character of its vocabulary.
