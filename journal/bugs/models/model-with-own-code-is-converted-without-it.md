# A model with its own code was converted without it

A model that tested the converter found it.

**How it showed.** A BERT classifier with its own class, named in `auto_map`, was converted with exit code 0. 40 of 60 labels then differed from the original's.

**Cause.** With `trust_remote_code=False` the library loads its stock class, and drops the weights that this lacks. Both sides of the comparison were that wrong model. The checks looked at what had been loaded.

**Fix.** `python/capline/saved.py` reads the model's files before anything is loaded. It refuses `auto_map` and `custom_pipelines`, a class or a tokenizer's class that is not the library's, for `prompt` too, and settings that the library heeds in any model, such as `is_causal`. `read_weights` refuses weights that are left over, but for a pooler and the heads of pretraining. A tokenizer that gives a text another token type than 0 is refused too, since the comparison passed none.

**Test.** `test_what_the_library_would_leave_out_is_named` and the tests after it, in `python/tests/test_refusals.py`.

**Cost.** A model whose own code does just what the stock class does is refused too. Python's cache of conversions has a new key, or it would have gone on serving the wrong files. So each model is converted once more.
