"""The task embed."""

from pathlib import Path
from typing import Any

import transformers
from sentence_transformers import SentenceTransformer

from . import Refusal
from .encoder import KINDS, Encoder
from .modelfile import Json
from .saved import check_files
from .saved_modules import IN_A_CHAT, check_modules
from .saved_tokenizer import check_sentencepiece, settle
from .source import Expected, read_weights, reading
from .weights import Weights

POOLINGS = ("cls", "mean", "max", "mean_sqrt_len_tokens")


def read_embedder(source: str) -> Any:
    with reading(source):
        if "/" not in source and not Path(source).exists():
            source = f"{SentenceTransformer.default_huggingface_organization}/{source}"
        subfolder = check_modules(source)
        check_files(source, "embed", KINDS, subfolder)
        check_sentencepiece(source, subfolder)
        read_weights(source, "embed", transformers.AutoModel, unused=("pooler.",), subfolder=subfolder)
        model = SentenceTransformer(source, device="cpu").float()
        settle(model.tokenizer, source, subfolder)
        return model


class Embedder:
    def __init__(self, source: str, max_tokens: int | None = None, prefix: str | None = None) -> None:
        self.params: Json = {}
        self.model = read_embedder(source)
        parts: list[Any] = list(self.model)
        self.unit_length = type(parts[-1]).__name__ == "Normalize"
        self.dense = parts[2 : len(parts) - self.unit_length]
        if self.model.tokenizer.chat_template:
            raise Refusal(IN_A_CHAT)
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
