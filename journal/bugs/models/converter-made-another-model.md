# The converter made another model, and its check passed

*This still holds.*

**Found by** a model that tested the converter. The check loads the original with the same library, so a wrong choice of files is on both sides.

| case | fix | test |
|---|---|---|
| an earlier `model.safetensors` beside new shards reversed every label | every set of weights in a folder is compared, and two that differ are refused. To refuse any two would bar a clone of most published models, which have two formats | `test_saved_weights.py` |
| `fix_mistral_regex` was undone, when the file's steps were put back | the tokenizer is also loaded without the settings that the converter does not know. If those change a step of the file's, the change is kept. No list of such settings is needed | `test_a_setting_with_which_the_library_mends_a_step_is_followed` |
| `add_bos_token` was dropped | transformers 4 heeds the setting and 5 the file, so a difference is refused, where it can change a token | `test_a_token_around_the_text_on_which_…` |
| `do_lower_case` or `add_prefix_space` was dropped if the file's step was of another kind | the two are compared by what they do to a text | `test_a_setting_on_which_the_two_files_differ_is_refused` |
| a folder with only SentencePiece's model was told to install tiktoken | the package asks for sentencepiece and protobuf, and the refusal names the real cause | `test_what_keeps_sentencepieces_model_…` |

A hub's model is checked only for safetensors both whole and in shards, since to compare its older format would double every download.
The Python client's cache no longer gives the files of earlier converters.
