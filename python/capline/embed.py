"""The task embed."""

import json
from pathlib import Path
from typing import Any

import transformers
from sentence_transformers import SentenceTransformer
from sentence_transformers.util import load_file_path

from . import Refusal
from .encoder import KINDS, Encoder
from .modelfile import Json
from .source import Expected, check_kind, read_weights, reading
from .weights import Weights

POOLINGS = ("cls", "mean", "max", "mean_sqrt_len_tokens")


def check_nothing_is_made_up(source: str) -> None:
    """Where a model's files are silent, sentence-transformers guesses its pooling and draws its weights."""
    with reading(source):
        listing = load_file_path(source, "modules.json")
        modules = json.loads(Path(listing).read_bytes()) if listing else []
        if not any(module["type"].endswith("Pooling") for module in modules):
            raise Refusal("it names no pooling in a modules.json: if it was trained to embed, save it from sentence-transformers with the pooling that it needs")
        read_weights(source, "embed", transformers.AutoModel, unused=("pooler.",), subfolder=modules[0]["path"])


class Embedder:
    def __init__(self, source: str, max_tokens: int | None = None, prefix: str | None = None) -> None:
        self.params: Json = {}
        with reading(source):
            self.model = SentenceTransformer(source, device="cpu").float()
        parts: list[Any] = list(self.model)
        names = [type(part).__name__ for part in parts]
        self.unit_length = names[-1] == "Normalize"
        self.dense = parts[2 : len(parts) - self.unit_length]
        if names != ["Transformer", "Pooling"] + ["Dense"] * len(self.dense) + ["Normalize"] * self.unit_length:
            raise Refusal(f"its modules are {', '.join(names)}, and Capline has only Transformer, Pooling, any of Dense, and Normalize, in that order")
        if any(part.use_residual or {part.module_input_name, part.module_output_name} != {"sentence_embedding"} for part in self.dense):
            raise Refusal("one of its dense layers has a residual, or is not for the whole text, which Capline's lack")
        check_kind(parts[0].auto_model.config, "embed", KINDS)
        check_nothing_is_made_up(parts[0].auto_model.name_or_path)  # That is the full name, if the source was a short one.
        if self.model.tokenizer.chat_template:
            raise Refusal("it puts each text in a chat template, which Capline's encoders cannot")
        if prefix is None:
            prefix = self.model.prompts.get(self.model.default_prompt_name) or ""
        self.pooling = parts[1].pooling_mode
        if self.pooling not in POOLINGS:
            raise Refusal(f"its pooling is {self.pooling}, and Capline has only {', '.join(POOLINGS)}")
        if prefix and not parts[1].include_prompt:
            raise Refusal("its pooling leaves out the prefix, which Capline's cannot")
        self.encoder = Encoder(parts[0].auto_model, self.model.tokenizer, max_tokens, prefix)
        self.model.max_seq_length = self.encoder.tokens

    def needs(self) -> tuple[int, int]:
        return self.encoder.needs()

    def write(self, weights: Weights) -> Json:
        head = [(part.linear, type(part.activation_function).__name__.lower()) for part in self.dense]
        return self.encoder.write(weights, self.pooling, head) | {"UnitLength": self.unit_length, "Kept": self.model.truncate_dim or 0}

    def expect(self, text: str) -> Expected:
        return Expected(*self.encoder.tokenize(text), self.model.encode(text, prompt=self.encoder.prefix).astype(float))
