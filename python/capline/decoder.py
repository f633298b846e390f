"""Translates models of Llama's kind, for internal/inference/decoder.go."""

from typing import Any

import torch

from .attention import Blur
from .modelfile import Json
from .smoothing import Smoothing
from .weights import Weights, activation

KINDS = ("llama", "mistral", "qwen2", "qwen3", "smollm3")
MOST_AT_ONCE = 256


def most_tokens(config: Any) -> int:
    """Within a sliding window, attention is the ordinary kind. Within LongRoPE's first length, positions do not depend on a text's length."""
    rope = config.rope_parameters
    first = rope["original_max_position_embeddings"] if rope["rope_type"] == "longrope" else None
    return int(min(filter(None, [config.max_position_embeddings, getattr(config, "sliding_window", None), first])))


def decoder_needs(model: Any, tokens: int, float_layers: int) -> tuple[int, int]:
    """A cache in integers takes a byte a number, and under a tenth more for its scales."""
    layers, config = model.model.layers, model.config
    queries, keys = layers[0].self_attn.q_proj.out_features, layers[0].self_attn.k_proj.out_features
    caches = tokens * 2 * keys * (4 * float_layers + 1.1 * (len(layers) - float_layers))
    floats = MOST_AT_ONCE * (2 * config.hidden_size + 2 * queries + 2 * keys + config.intermediate_size)
    return int(caches) + 4 * floats, tokens * sum(p.numel() for p in layers.parameters())


def write_decoder(weights: Weights, smoothing: Smoothing, blur: Blur, model: Any, tokens: int) -> Json:
    body, config, attention = model.model, model.config, model.model.layers[0].self_attn
    # The model makes its own table, so every way of scaling positions is right.
    cosines, sines = (turns[0, :, : attention.head_dim // 2] for turns in body.rotary_emb(torch.zeros(1), torch.arange(tokens)[None]))
    return {
        "Width": config.hidden_size,
        "Inner": config.intermediate_size,
        "Tokens": tokens,
        "Attention": {"HeadSize": attention.head_dim, "Scale": attention.scaling, "Causal": True},
        "Activation": activation(config.hidden_act),
        "Queries": attention.q_proj.out_features,
        "Keys": attention.k_proj.out_features,
        "Turns": weights.floats(torch.cat([cosines, sines], 1)),
        "Words": weights.table(body.embed_tokens.weight),
        "Layers": [write_layer(weights, smoothing, layer) | {"Integers": weights.integers and blur.allows_integers(layer.self_attn)} for layer in body.layers],
        "LastNorm": weights.norm(body.norm),
        "Output": weights.matrix(model.lm_head, gains=smoothing.gains(model.lm_head)),
        "Vocabulary": model.lm_head.out_features,
    }


def write_layer(weights: Weights, smoothing: Smoothing, layer: Any) -> Json:
    def matrix(*parts: torch.nn.Linear) -> Json:
        return weights.matrix(*parts, gains=smoothing.gains(*parts))

    attention, gains = layer.self_attn, smoothing.gains(layer.mlp.gate_proj, layer.mlp.up_proj)
    return {
        "AttentionNorm": weights.norm(layer.input_layernorm),
        "Project": matrix(attention.q_proj, attention.k_proj, attention.v_proj),
        "QueryNorm": weights.norm(attention.q_norm) if hasattr(attention, "q_norm") else None,
        "KeyNorm": weights.norm(attention.k_norm) if hasattr(attention, "k_norm") else None,
        "Unturned": not getattr(attention, "use_rope", True),
        "Mix": matrix(attention.o_proj),
        "FeedNorm": weights.norm(layer.post_attention_layernorm),
        "Gate": weights.matrix(layer.mlp.gate_proj, gains=gains),
        "Up": weights.matrix(layer.mlp.up_proj, gains=gains),
        "Down": matrix(layer.mlp.down_proj),
    }
