import json
import sys

import pytest
import tiny
import transformers
from capline import Refusal, convert
from test_refusals import amend
from tokenizers import Regex, Tokenizer, models, normalizers, pre_tokenizers, processors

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


@pytest.mark.parametrize("make", [stock, changed])
@pytest.mark.parametrize(
    "name, value",
    [("do_lower_case", False), ("strip_accents", False), ("tokenize_chinese_chars", False), ("do_basic_tokenize", False), ("never_split", ["a-b"])],
)
def test_a_setting_on_which_the_two_files_differ_is_refused(make, name, value, tmp_path):
    source = tiny.save(tmp_path, "bert", "classify", make())
    amend(tmp_path / "tokenizer_config.json", **{name: value})
    with pytest.raises(Refusal, match=name):
        convert.read(source, "classify")


def test_a_prefix_space_that_only_one_file_asks_for_is_refused(tmp_path):
    words = [*tiny.SPECIAL.values(), "\u2581", *LETTERS]
    source = tiny.save(tmp_path, "llama", "prompt", transformers.LlamaTokenizer(vocab={word: i for i, word in enumerate(words)}, merges=[]))
    amend(tmp_path / "tokenizer_config.json", add_prefix_space=False)
    with pytest.raises(Refusal, match="add_prefix_space"):
        convert.read(source, "prompt")


def bare(template=None):
    tokenizer = tiny.byte_tokenizer(template)
    tokenizer.backend_tokenizer.post_processor = processors.ByteLevel()
    return tokenizer


@pytest.mark.parametrize(
    "kind, task, make, name, value",
    [
        ("llama", "prompt", bare, "add_bos_token", True),
        ("llama", "prompt", tiny.byte_tokenizer, "add_bos_token", False),
        ("bert", "classify", bare, "add_eos_token", True),
        ("bert", "embed", tiny.byte_tokenizer, "add_eos_token", False),
    ],
)
def test_a_token_around_the_text_on_which_the_two_files_differ_is_refused_until_the_advice_is_taken(kind, task, make, name, value, tmp_path):
    source = tiny.save(tmp_path, kind, task, make())
    amend(tmp_path / "tokenizer_config.json", **{name: value})
    with pytest.raises(Refusal, match=name):
        convert.read(source, task)
    tokenizer = transformers.AutoTokenizer.from_pretrained(source)
    setattr(tokenizer, name, value)
    tokenizer.save_pretrained(source)
    tokens = convert.read(source, task).expect("a").tokens
    assert (tokens[0] == 0 if name == "add_bos_token" else tokens[-1] == 2) == value


def test_a_chat_has_only_the_tokens_of_its_template(tmp_path):
    source = tiny.save(tmp_path, "llama", "prompt", bare(tiny.TEMPLATE))
    without = convert.read(source, "prompt").tokenize("a")
    amend(tmp_path / "tokenizer_config.json", add_bos_token=True, add_eos_token=True)
    assert convert.read(source, "prompt").tokenize("a") == without


def test_a_model_with_no_template_gets_every_token_that_opens_a_text(tmp_path):
    tokenizer = bare()
    tokenizer.backend_tokenizer.post_processor = processors.TemplateProcessing("</s> <s> $A", special_tokens=[("<s>", 0), ("</s>", 2)])
    assert convert.read(tiny.save(tmp_path, "llama", "prompt", tokenizer), "prompt").tokenize("a")[0][:2] == [2, 0]


def test_a_setting_with_which_the_library_mends_a_step_is_followed(tmp_path):
    """The library mends the pattern of Mistral's vocabularies of over 100,000 tokens."""
    backend = tiny.byte_tokenizer().backend_tokenizer
    model = json.loads(backend.to_str())["model"]
    large = Tokenizer(models.BPE(model["vocab"] | {f"unused{i}": len(model["vocab"]) + i for i in range(100000)}, list(map(tuple, model["merges"]))))
    large.pre_tokenizer = pre_tokenizers.Sequence([pre_tokenizers.Split(Regex(r"\p{L}+|\p{N}{1,3}"), "isolated"), pre_tokenizers.ByteLevel(False, use_regex=False)])
    source = tiny.save(tmp_path, "mistral", "prompt", transformers.PreTrainedTokenizerFast(tokenizer_object=large, **tiny.SPECIAL))
    amend(tmp_path / "config.json", transformers_version="4.50.0")
    amend(tmp_path / "tokenizer_config.json", fix_mistral_regex=True)
    mended = transformers.AutoTokenizer.from_pretrained(source).encode(DOCUMENT, add_special_tokens=False)
    assert convert.read(source, "prompt").encode(DOCUMENT) == mended != large.encode(DOCUMENT).ids


@pytest.mark.parametrize("is_installed, words", [(False, "pip install sentencepiece protobuf"), (True, "not a whole model")])
def test_what_keeps_sentencepieces_model_from_being_read_is_named(is_installed, words, tmp_path, monkeypatch):
    source = tiny.save(tmp_path, "xlm-roberta", "classify")
    (tmp_path / "tokenizer.json").unlink()
    (tmp_path / "sentencepiece.bpe.model").write_text("version https://git-lfs.github.com/spec/v1")
    if is_installed:
        pytest.importorskip("sentencepiece")
    else:
        monkeypatch.setitem(sys.modules, "sentencepiece", None)
    with pytest.raises(Refusal, match=words):
        convert.read(source, "classify")
