"""Translates models of BERT's kind, for internal/inference/encoder.go."""

from collections.abc import Sequence
from typing import Any

from torch import nn

from . import Refusal
from .attention import suits_encoder
from .modelfile import Json
from .saved_tokenizer import tokens_around
from .source import check_tokenizer, choose_tokens
from .tokenizer import write_tokenizer
from .weights import Weights, activation

KINDS = ("bert", "distilbert", "roberta", "xlm-roberta", "camembert")

# A head is layers, each with the name of its activation.
Head = Sequence[tuple[nn.Linear, str]]


class Encoder:
    def __init__(self, model: Any, tokenizer: Any, max_tokens: int | None, prefix: str) -> None:
        check_tokenizer(tokenizer, model)
        self.model, self.config, self.tokenizer, self.prefix = model, model.config, tokenizer, prefix
        if getattr(self.config, "position_embedding_type", "absolute") != "absolute" or getattr(self.config, "is_decoder", False):
            raise Refusal("it has relative positions or causal attention, which Capline's encoders lack")
        if tokenizer.truncation_side != "right":
            raise Refusal("it reads the end of a long text, and Capline reads the beginning")
        if any(tokenizer("a").get("token_type_ids", [])):
            raise Refusal("its tokenizer gives a single text token_type_ids other than 0, which Capline's encoders lack")
        self.distilled = self.config.model_type == "distilbert"
        self.layers = model.transformer.layer if self.distilled else model.encoder.layer
        self.inner: int = self.config.hidden_dim if self.distilled else self.config.intermediate_size
        self.padding: int | None = model.embeddings.position_embeddings.padding_idx
        positions = self.config.max_position_embeddings - (0 if self.padding is None else self.padding + 1)
        self.tokens = choose_tokens(max_tokens, tokenizer.model_max_length, positions)

    def needs(self) -> tuple[int, int]:
        return 4 * self.tokens * (6 * self.config.hidden_size + self.inner), self.tokens * sum(p.numel() for p in self.layers.parameters())

    def tokenize(self, text: str) -> tuple[list[int], bool]:
        tokens = self.tokenizer.encode(self.prefix + text, truncation=True, max_length=self.tokens)
        return tokens, tokens != self.tokenizer.encode(self.prefix + text)

    def write(self, weights: Weights, pooling: str, head: Head) -> Json:
        embeddings, size = self.model.embeddings, self.config.hidden_size // self.config.num_attention_heads
        positions = embeddings.position_embeddings.weight + (0 if self.distilled else embeddings.token_type_embeddings.weight[0])
        opening, closing = tokens_around(self.tokenizer)
        integers = {"Integers": weights.integers and suits_encoder(self.config.hidden_size, size, self.tokens)}
        return {
            "Tokenizer": write_tokenizer(weights.out, self.tokenizer.backend_tokenizer),
            "Encoder": {
                "Width": self.config.hidden_size,
                "Inner": self.inner,
                "Tokens": self.tokens,
                "Attention": {"HeadSize": size, "Scale": size**-0.5},
                "Activation": activation(self.config.activation if self.distilled else self.config.hidden_act),
                "Prefix": self.prefix,
                "Opening": opening,
                "Closing": closing,
                "Words": weights.table(embeddings.word_embeddings.weight),
                "Positions": weights.table(positions, exact=True),
                "Padding": self.padding,
                "FirstNorm": weights.norm(embeddings.LayerNorm),
                "Layers": [(write_distilled_layer if self.distilled else write_layer)(weights, layer) | integers for layer in self.layers],
                "Pooling": pooling,
                "Head": [{"Matrix": weights.matrix(dense), "Outputs": dense.out_features, "Then": activation(then)} for dense, then in head],
            },
        }


def write_layer(weights: Weights, layer: Any) -> Json:
    attention = layer.attention
    return {
        "Project": weights.matrix(attention.self.query, attention.self.key, attention.self.value),
        "Mix": weights.matrix(attention.output.dense),
        "AttentionNorm": weights.norm(attention.output.LayerNorm),
        "Up": weights.matrix(layer.intermediate.dense),
        "Down": weights.matrix(layer.output.dense),
        "FeedNorm": weights.norm(layer.output.LayerNorm),
    }


def write_distilled_layer(weights: Weights, layer: Any) -> Json:
    attention = layer.attention
    return {
        "Project": weights.matrix(attention.q_lin, attention.k_lin, attention.v_lin),
        "Mix": weights.matrix(attention.out_lin),
        "AttentionNorm": weights.norm(layer.sa_layer_norm),
        "Up": weights.matrix(layer.ffn.lin1),
        "Down": weights.matrix(layer.ffn.lin2),
        "FeedNorm": weights.norm(layer.output_layer_norm),
    }
