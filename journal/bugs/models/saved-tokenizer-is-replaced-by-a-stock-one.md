# The converter took a stock tokenizer for the saved one

- **Found by:** a model that tested the converter.
- **How it showed:** A BERT tokenizer with one more normalizer converted, and gave other tokens than in training.
- **Cause:** transformers 5 builds a named class's steps from its defaults, on both sides of the comparison.
- **Fix:** `saved_tokenizer.py` puts back the steps of `tokenizer.json`, and refuses a setting on which the two files differ. Refusing every difference would have refused SmolLM2, whose step for digits the library drops.
- **Test:** `python/tests/test_saved_tokenizer.py`.
- **Cost:** The tokenizer is loaded twice more. Such a model's tokens can differ from those of `AutoTokenizer` in transformers 5, and of earlier conversions.
