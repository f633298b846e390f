"""Which layers have their attention in integers, and that those still agree with PyTorch."""

import json

import numpy as np
import pytest
import tiny
from capline import convert
from capline.modelfile import START
from capline.samples import SAMPLES

WIDE = {"hidden_size": 128, "num_attention_heads": 2}


def integers_in(path):
    whole = path.read_bytes()
    header = json.loads(whole[START.unpack(whole[: START.size])[1] :])
    return [layer["Integers"] for layer in (header.get("Decoder") or header["Encoder"])["Layers"]]


def error(source, rows):
    return np.mean([np.abs(row["scores"] - source.expect(text).numbers).max() for text, row in zip(SAMPLES, rows, strict=True)])


@pytest.mark.parametrize(
    "kind, task, settings, integers",
    [
        ("llama", "prompt", WIDE | {"num_key_value_heads": 1}, True),
        ("qwen3", "prompt", {"head_dim": 32}, True),
        ("qwen3", "prompt", {"head_dim": 128}, True),
        ("bert", "classify", WIDE | {"num_attention_heads": 1}, True),
        ("bert", "classify", {"hidden_size": 128, "max_position_embeddings": 1100}, True),
        ("bert", "classify", WIDE, False),
        ("llama", "prompt", {}, False),
    ],
)
def test_heads_that_a_cache_can_hold(kind, task, settings, integers, tmp_path, run):
    source = convert.read(tiny.save(tmp_path, kind, task, **settings), task)
    assert error(source, run(source, task)(SAMPLES)) < 0.015
    assert integers_in(tmp_path / "converted") == [integers] * 2


def test_a_layer_whose_keys_have_large_biases_keeps_its_floats(tmp_path, run, monkeypatch):
    source = convert.read(tiny.save(tmp_path, "qwen2", "prompt", **WIDE, rope_parameters={"rope_type": "default", "rope_theta": 1e12}), "prompt")
    attention = source.model.model.layers[0].self_attn
    attention.k_proj.parametrizations.bias.original[[31, 95]] = 1000  # These turn too slowly to tell any keys apart.
    kept = error(source, run(source, "prompt")(SAMPLES))
    assert integers_in(tmp_path / "converted") == [False, True]
    monkeypatch.setattr("capline.attention.MOST_BLUR", np.inf)
    assert error(source, run(source, "prompt")(SAMPLES)) > 2 * kept


def test_16_bits_keep_every_layer_in_floats(tmp_path):
    source = convert.read(tiny.save(tmp_path, "llama", "prompt", **WIDE), "prompt")
    assert not convert.write(source, "prompt", tmp_path / "converted", 16)
    assert integers_in(tmp_path / "converted") == [False, False]
