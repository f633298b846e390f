import json

import pytest
import tiny
import torch
import transformers
from capline import convert, weights
from capline.__main__ import main
from safetensors.torch import load_file, save_file
from sentence_transformers import SentenceTransformer, SparseEncoder
from sentence_transformers.sentence_transformer import modules
from tokenizers import Regex, pre_tokenizers, processors


@pytest.fixture
def refused(tmp_path, capsys):
    def attempt(source, task, *flags):
        (tmp_path / "out").mkdir()
        assert main(["convert", source, "--task", task, "-o", str(tmp_path / "out" / "model"), *flags]) == 2
        assert not list((tmp_path / "out").iterdir())
        return capsys.readouterr().err

    return attempt


@pytest.mark.parametrize(
    "kind, made_for, task, settings, words",
    [
        ("bert", "embed", "classify", {}, "its class is BertModel"),
        ("bert", "classify", "prompt", {}, "architecture is bert"),
        ("mpnet", "embed", "embed", {}, "architecture is mpnet"),
        ("bert", "classify", "classify", {"is_decoder": True}, "causal attention"),
        ("bert", "classify", "classify", {"hidden_act": "mish"}, "activation is mish"),
        ("bert", "classify", "classify", {"id2label": {0: "", 1: "a", 2: "b"}}, "1 to 255 bytes"),
    ],
)
def test_what_a_model_lacks_is_named(kind, made_for, task, settings, words, tmp_path, refused):
    assert words in refused(tiny.save(tmp_path, kind, made_for, **settings), task)


@pytest.mark.parametrize(
    "splitter, words", [(pre_tokenizers.UnicodeScripts(), "UnicodeScripts"), (pre_tokenizers.Split(Regex("(ab)+"), "isolated"), "(ab)+")]
)
def test_a_step_that_the_tokenizer_lacks_is_named(splitter, words, tmp_path, refused):
    tokenizer = tiny.byte_tokenizer()
    tokenizer.backend_tokenizer.pre_tokenizer = splitter
    assert words in refused(tiny.save(tmp_path, "llama", "prompt", tokenizer), "prompt")


def test_a_model_that_reads_the_end_of_a_text(tmp_path, refused):
    tokenizer = tiny.byte_tokenizer()
    tokenizer.init_kwargs["truncation_side"] = tokenizer.truncation_side = "left"
    assert "the end of a long text" in refused(tiny.save(tmp_path, "bert", "classify", tokenizer), "classify")


def test_an_embedder_with_a_chat_template(tmp_path, refused):
    assert "chat template" in refused(tiny.save(tmp_path, "bert", "embed", tiny.byte_tokenizer(tiny.TEMPLATE)), "embed")


def test_a_head_that_labels_words_is_not_taken_for_one_that_labels_texts(tmp_path, refused):
    source = tiny.save(tmp_path, "bert", "classify")
    transformers.AutoConfig.from_pretrained(source, architectures=["BertForTokenClassification"]).save_pretrained(source)
    assert "BertForTokenClassification" in refused(source, "classify")


@pytest.mark.parametrize("kind, task", [("bert", "classify"), ("bert", "embed"), ("llama", "prompt")])
def test_weights_under_other_names_are_not_made_up(kind, task, tmp_path, refused):
    source, file = tiny.save(tmp_path, kind, task), tmp_path / "model.safetensors"
    save_file({"student." + name: weight.clone() for name, weight in load_file(file).items()}, file)
    assert "it lacks" in refused(source, task)


def test_an_embedder_that_names_no_pooling(tmp_path, refused):
    source = tiny.save(tmp_path, "bert", "embed")
    (tmp_path / "modules.json").unlink()
    assert "names no pooling" in refused(source, "embed")


def test_a_dense_layer_with_a_residual(tmp_path, refused):
    parts = [*SentenceTransformer(tiny.save(tmp_path / "body", "bert", "embed")), modules.Dense(48, 48, use_residual=True)]
    SentenceTransformer(modules=parts).save(str(tmp_path / "whole"), create_model_card=False)
    assert "has a residual" in refused(str(tmp_path / "whole"), "embed")


def test_weights_that_are_cut_short(tmp_path, refused):
    source, file = tiny.save(tmp_path, "bert", "classify"), tmp_path / "model.safetensors"
    file.write_bytes(file.read_bytes()[:-9])
    assert "cannot read" in refused(source, "classify")


def test_more_tokens_than_it_has_positions_for(tmp_path, refused):
    assert "8 to 254" in refused(tiny.save(tmp_path, "roberta", "classify"), "classify", "--max-tokens", "255")


@pytest.mark.parametrize("kind, task", [("bert", "classify"), ("bert", "embed"), ("llama", "prompt")])
def test_a_wrong_conversion_is_caught(kind, task, tmp_path, refused, monkeypatch):
    monkeypatch.setattr(weights, "ACTIVATIONS", dict.fromkeys(weights.ACTIVATIONS, 0))
    said = refused(tiny.save(tmp_path, kind, task), task)
    assert "With 16 bits" in said and "does not match" in said


def test_wrong_tokens_are_caught(tmp_path, refused, monkeypatch):
    monkeypatch.setattr("capline.splitters.GPT2_WORDS", r"\S")
    assert "does not give the tokens" in refused(tiny.save(tmp_path, "bert", "classify"), "classify")


def test_only_a_converted_model_is_replaced(tmp_path, capsys):
    source, notes = tiny.save(tmp_path, "bert", "classify"), tmp_path / "notes.txt"
    notes.write_text("mine")
    assert main(["convert", source, "--task", "classify", "-o", str(notes)]) == 2
    assert notes.read_text() == "mine" and "--overwrite" in capsys.readouterr().err
    convert.write(convert.read(source, "classify"), "classify", notes, 8)
    assert main(["convert", source, "--task", "classify", "-o", str(notes)]) == 0


def amend(file, **settings):
    file.write_text(json.dumps((json.loads(file.read_text()) if file.exists() else {}) | settings))


EVERY_TASK = pytest.mark.parametrize("kind, task", [("bert", "classify"), ("bert", "embed"), ("llama", "prompt")])


@EVERY_TASK
@pytest.mark.parametrize(
    "file, settings, words",
    [
        ("config.json", {"auto_map": {"AutoModel": "modeling_own.Pooled"}}, "modeling_own.Pooled"),
        ("config.json", {"architectures": ["PooledBertForSequenceClassification"]}, "its class is PooledBert"),
        ("tokenizer_config.json", {"auto_map": {"AutoTokenizer": [None, "own.Reader"]}}, "own.Reader"),
        ("tokenizer_config.json", {"tokenizer_class": "OwnTokenizer"}, "class, OwnTokenizer"),
        ("adapter_config.json", {"peft_type": "LORA"}, "merge_and_unload"),
    ],
)
def test_what_the_library_would_leave_out_is_named(kind, task, file, settings, words, tmp_path, refused):
    source = tiny.save(tmp_path, kind, task)
    amend(tmp_path / file, **settings)
    assert words in refused(source, task)


@EVERY_TASK
def test_attention_that_is_turned_round(kind, task, tmp_path, refused):
    assert "is_causal" in refused(tiny.save(tmp_path, kind, task, is_causal=task != "prompt"), task)


def test_a_head_is_not_made_up_for_a_model_that_names_no_class(tmp_path, refused):
    source = tiny.save(tmp_path, "bert", "embed")
    amend(tmp_path / "config.json", architectures=None)
    assert "lacks classifier.bias" in refused(source, "classify")


def add_weight(folder, name):
    file = folder / "model.safetensors"
    save_file({key: weight.clone() for key, weight in load_file(file).items()} | {name: torch.ones(48)}, file)


@EVERY_TASK
def test_weights_that_are_left_over(kind, task, tmp_path, refused):
    source = tiny.save(tmp_path, kind, task)
    add_weight(tmp_path, "hidden.bias")
    assert "hidden.bias" in refused(source, task)


@pytest.mark.parametrize("kind, task, name", [("roberta", "classify", "roberta.pooler.dense.bias"), ("bert", "embed", "cls.predictions.bias")])
def test_what_is_left_from_pretraining_is_no_reason_to_refuse(kind, task, name, tmp_path):
    source = tiny.save(tmp_path, kind, task)
    without = convert.read(source, task).expect("Hello.").numbers
    add_weight(tmp_path, name)
    assert (convert.read(source, task).expect("Hello.").numbers == without).all()


def test_a_sparse_embedder(tmp_path, refused):
    transformers.BertForMaskedLM.from_pretrained(tiny.save(tmp_path / "base", "bert", "classify")).save_pretrained(tmp_path / "words")
    tiny.byte_tokenizer().save_pretrained(tmp_path / "words")
    SparseEncoder(str(tmp_path / "words")).save(str(tmp_path / "whole"), create_model_card=False)
    assert "SpladePooling" in refused(str(tmp_path / "whole"), "embed")


@pytest.mark.parametrize(
    "file, settings, words",
    [
        ("config_sentence_transformers.json", {"model_type": "SparseEncoder"}, "SparseEncoder"),
        ("sentence_bert_config.json", {"processing_kwargs": {"text": {"max_length": 250}}}, "processing_kwargs"),
        ("sentence_bert_config.json", {"document_length": 100}, "document_length"),
        ("2_Dense/config.json", {"activation_function": "own.Swirl"}, "own.Swirl"),
        ("2_Dense/config.json", {"gated": True}, "gated"),
        ("3_Normalize/config.json", {"module_input_name": "token_embeddings", "module_output_name": "token_embeddings"}, "module_input_name"),
    ],
)
def test_a_setting_of_an_embedders_module_is_named(file, settings, words, tmp_path, refused):
    parts = [*SentenceTransformer(tiny.save(tmp_path / "body", "bert", "embed")), modules.Dense(48, 48), modules.Normalize()]
    SentenceTransformer(modules=parts).save(str(tmp_path / "whole"), create_model_card=False)
    amend(tmp_path / "whole" / file, **settings)
    assert words in refused(str(tmp_path / "whole"), "embed")


def test_a_text_that_is_not_of_the_first_token_type(tmp_path, refused):
    tokenizer = tiny.byte_tokenizer()
    tokenizer.backend_tokenizer.post_processor = processors.TemplateProcessing("<s> $A:1", special_tokens=[("<s>", 0)])
    source = tiny.save(tmp_path, "bert", "classify", tokenizer)
    amend(tmp_path / "tokenizer_config.json", model_input_names=["input_ids", "token_type_ids", "attention_mask"])
    assert "token_type_ids" in refused(source, "classify")
