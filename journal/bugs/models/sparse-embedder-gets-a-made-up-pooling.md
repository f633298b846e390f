# A sparse embedder got a made-up pooling

A model that tested the converter found it.

**How it showed.** A SPLADE model with vectors of 408 numbers became the mean of BERT's 48 states, and the comparison passed.

**Cause.** For another `model_type`, sentence-transformers ignores the saved modules and guesses. The converter checked the loaded modules. The library likewise drops unknown settings, and takes tanh for a dense layer's own activation.

**Fix.** `python/capline/saved_modules.py` checks `modules.json`, the saved `model_type` and each module's settings, against a list of those that are known. That also refuses `processing_kwargs`, whose `max_length` was ignored.

**Test.** `test_a_sparse_embedder` and `test_a_setting_of_an_embedders_module_is_named` in `python/tests/test_refusals.py`.

**Cost.** A setting that a later library adds is refused until it is listed, unless it is empty.
