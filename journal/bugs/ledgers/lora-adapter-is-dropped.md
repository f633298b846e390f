# The converter dropped a LoRA adapter

A model that tested the converter found it.

**How it showed.** An embedder that was tuned with LoRA was written as its base model. The nine samples had a cosine of 0.996, and the texts that it was tuned for 0.88.

**Cause.** peft's layer shows its base layer's matrix as `weight`, and only the samples stood in the way.

**Fix.** A model with an `adapter_config.json` is refused for every task, before it is loaded, whether or not peft is installed. The refusal says how to merge it.

**Test.** `test_what_the_library_would_leave_out_is_named` in `python/tests/test_refusals.py`.

**Cost.** The user merges the adapter. To do that for them would mean knowing each of peft's kinds in full.
