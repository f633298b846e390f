import json

import pytest
import tiny
import transformers
from capline import Refusal, convert
from tokenizers import Regex, normalizers, pre_tokenizers

LETTERS = "abcdefghijklmnopqrstuvwxyz0123456789#"
DOCUMENT = "Please pay 250 for case #48213 immediately"


def stock():
    words = ["[UNK]", "[PAD]", "[CLS]", "[SEP]", "[MASK]", *LETTERS, *("##" + c for c in LETTERS)]
    return transformers.BertTokenizer(vocab={word: i for i, word in enumerate(words)})


def changed():
    tokenizer = stock()
    backend = tokenizer.backend_tokenizer
    backend.normalizer = normalizers.Sequence([normalizers.Replace(Regex("#[0-9]+"), "#"), backend.normalizer])
    backend.pre_tokenizer = pre_tokenizers.Sequence([backend.pre_tokenizer, pre_tokenizers.Digits(individual_digits=True)])
    backend.model.max_input_chars_per_word = 8
    return tokenizer


@pytest.mark.parametrize("task", ["classify", "embed"])
def test_the_saved_steps_are_converted_and_not_the_stock_ones(task, tmp_path):
    tokenizer = changed()
    folder = tiny.save(tmp_path, "bert", task, tokenizer)
    tokenizer.save_pretrained(folder)  # An embedder has been loaded and saved again, which drops the steps.
    source = convert.read(folder, task)
    assert source.encoder.tokenizer.encode(DOCUMENT) == tokenizer.encode(DOCUMENT) != stock().encode(DOCUMENT)


def test_a_setting_on_which_the_two_files_differ_is_refused(tmp_path):
    source, file = tiny.save(tmp_path, "bert", "classify", stock()), tmp_path / "tokenizer_config.json"
    file.write_text(json.dumps(json.loads(file.read_text()) | {"do_lower_case": False}))
    with pytest.raises(Refusal, match="do_lower_case"):
        convert.read(source, "classify")
