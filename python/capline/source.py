"""What every kind of model offers the converter, and how one is read."""

import re
from collections.abc import Collection, Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import Any, Protocol

import numpy as np
from numpy.typing import NDArray

from . import Refusal
from .modelfile import Json
from .saved import check_files
from .saved_tokenizer import check_sentencepiece, load, settle
from .saved_weights import check_one_set
from .weights import Weights

Numbers = NDArray[np.float64]

LEAST_TOKENS = 8
# What an encoder may keep from its pretraining, and no class of the library uses in a classifier or an embedder.
IDLE_WEIGHTS = re.compile(
    r"((bert|roberta)\.)?(pooler\.dense\.(weight|bias)|embeddings\.token_type_ids)"
    r"|(cls\.(predictions|seq_relationship)|lm_head|vocab_(transform|layer_norm|projector))\..*"
)


@dataclass(frozen=True)
class Expected:
    """What the original model makes of a text."""

    tokens: list[int]
    truncated: bool
    # The labels' scores, or the embedding.
    numbers: Numbers


class Source(Protocol):
    # The parameters with which it is compared.
    params: Json

    def needs(self) -> tuple[int, int]:
        """Returns the bytes of activations, and the number of products, for its longest document."""

    def write(self, weights: Weights) -> Json:
        """Writes its tables and weights, and returns its part of the header."""

    def expect(self, text: str) -> Expected:
        """Runs the original, in float32."""


@contextmanager
def reading(source: str) -> Iterator[None]:
    if source.startswith((".", "/")) and not Path(source).is_dir():
        raise Refusal(f"{source} is not a folder")
    try:
        yield
    except Refusal:
        raise
    except Exception as problem:  # The libraries have a dozen kinds for a model that is missing or damaged.
        raise Refusal(f"cannot read {source}: {problem}") from problem


def read_model(source: str, task: str, kinds: Collection[str], loader: Any, dtype: Any) -> tuple[Any, Any]:
    """Returns a model and its tokenizer. It runs no code of the model's own."""
    with reading(source):
        check_files(source, task, kinds)
        check_one_set(source)
        check_sentencepiece(source)
        model, tokenizer = read_weights(source, task, loader, dtype=dtype), load(source)
        settle(tokenizer, source, continues=task == "prompt")
        return model, tokenizer


def read_weights(source: str, task: str, loader: Any, unused: tuple[str, ...] = (), **options: Any) -> Any:
    """The library makes up missing weights, and drops others. The comparison would not show that, since both sides have the same."""
    model, report = loader.from_pretrained(source, output_loading_info=True, trust_remote_code=False, **options)
    if missing := sorted(name for name in report["missing_keys"] if not name.startswith(unused)):
        raise Refusal(f"it was not trained for --task {task}: it lacks {', '.join(missing[:4])}")
    if extra := sorted(name for name in report["unexpected_keys"] if task == "prompt" or not IDLE_WEIGHTS.fullmatch(name)):
        raise Refusal(f"it has weights that {type(model).__name__} does not use, so it is another model: {', '.join(extra[:4])}")
    return model


def check_tokenizer(tokenizer: Any, model: Any) -> None:
    if not tokenizer.is_fast:
        raise Refusal(f"its tokenizer, {type(tokenizer).__name__}, is not one of the tokenizers library")
    tokens, rows = set(tokenizer.get_vocab().values()), model.get_input_embeddings().num_embeddings
    if tokens <= set(tokenizer.all_special_ids):
        raise Refusal("it lacks its tokenizer's files, such as tokenizer.json")
    if max(tokens) >= rows:
        raise Refusal(f"its tokenizer has {max(tokens) + 1} tokens, and its weights have only {rows}")


def choose_tokens(asked: int | None, usual: int, most: int) -> int:
    if asked is not None and not LEAST_TOKENS <= asked <= most:
        raise Refusal(f"--max-tokens must be {LEAST_TOKENS} to {most} for this model")
    return asked or min(usual, most)
