"""Every architecture and option against PyTorch, on random weights."""

import pytest
import tiny
import torch
from capline import convert
from sentence_transformers import SentenceTransformer
from sentence_transformers.sentence_transformer import modules

LLAMA3 = {"rope_type": "llama3", "rope_theta": 5e5, "factor": 8.0, "low_freq_factor": 1.0, "high_freq_factor": 4.0, "original_max_position_embeddings": 64}
YARN = {"rope_type": "yarn", "rope_theta": 1e4, "factor": 2.0, "original_max_position_embeddings": 200}
LONG_ROPE = YARN | {"rope_type": "longrope", "short_factor": [1.0] * 6, "long_factor": [2.0] * 6}


@pytest.mark.parametrize(
    "kind, settings",
    [
        ("bert", {"hidden_act": "gelu_new", "problem_type": "multi_label_classification"}),
        ("distilbert", {"activation": "relu", "num_labels": 1}),
        ("roberta", {}),
        ("roberta", {"num_labels": 1, "problem_type": "regression"}),
    ],
)
def test_classifiers(kind, settings, tmp_path, assert_as_in_pytorch):
    assert_as_in_pytorch(convert.read(tiny.save(tmp_path, kind, "classify", **settings), "classify"), "classify")


@pytest.mark.parametrize("kind, pooling, more", [("bert", "cls", 0), ("distilbert", "mean", 2), ("roberta", "max", 1), ("bert", "mean_sqrt_len_tokens", 0)])
def test_embedders(kind, pooling, more, tmp_path, assert_as_in_pytorch):
    body = modules.Transformer(tiny.save(tmp_path / "body", kind, "embed"), max_seq_length=40, do_lower_case=pooling == "max")
    parts = [body, modules.Pooling(48, pooling), modules.Dense(48, 20), modules.Normalize()][: 2 + more]
    kept = {"mean": 12, "cls": 99}.get(pooling)
    SentenceTransformer(modules=parts, prompts={"p": "passage: "}, default_prompt_name="p" if more else None, truncate_dim=kept).save(str(tmp_path / "whole"))
    source = convert.read(str(tmp_path / "whole"), "embed")
    assert (source.encoder.tokens, source.encoder.prefix) == (40, "passage: " if more else "")
    assert_as_in_pytorch(source, "embed")


@pytest.mark.parametrize(
    "kind, settings",
    [
        ("llama", {"rope_parameters": LLAMA3, "dtype": torch.bfloat16, "tie_word_embeddings": True, "max_position_embeddings": 1100}),
        ("mistral", {"sliding_window": 200, "dtype": torch.float16}),
        ("llama", {"rope_parameters": LONG_ROPE, "attention_bias": True, "mlp_bias": True, "max_position_embeddings": 400}),
        ("qwen2", {}),
        ("qwen2", {"rope_parameters": YARN, "max_position_embeddings": 400}),
        ("qwen3", {"head_dim": 32}),
        ("smollm3", {"no_rope_layers": [0, 1]}),
    ],
)
def test_decoders(kind, settings, tmp_path, assert_as_in_pytorch):
    source = convert.read(tiny.save(tmp_path, kind, "prompt", **settings), "prompt")
    source.params |= {"system": "Be brief.", "labels": ["QZX", "QZJ", "QXZ", "ZQX"]}
    assert_as_in_pytorch(source, "prompt")


def test_a_decoder_with_no_chat_template(tmp_path, assert_as_in_pytorch):
    assert_as_in_pytorch(convert.read(tiny.save(tmp_path, "llama", "prompt", tiny.byte_tokenizer()), "prompt"), "prompt")
