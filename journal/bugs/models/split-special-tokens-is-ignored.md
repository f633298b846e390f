# `split_special_tokens` was ignored

A model that tested the converter found it.

**How it showed.** With that setting, 5 of 5 texts that held `[SEP]` or `[MASK]` had other tokens than the original's, and one had the other label.

**Cause.** The setting is not in the tokenizer's JSON, which was all that the converter read.

**Fix.** An encoder with it is written with no added tokens. It is refused for a prompt, and beside added tokens that are not special, since the library then skips those that overlap a special one.

**Test.** `test_special_tokens_are_plain_text_if_the_tokenizer_splits_them` in `python/tests/test_tokenizers.py`.

**Cost.** Those two refusals.
