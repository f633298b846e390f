"""Finds the layers whose attention can be in integers. journal/attention-in-integers.md has the measurements."""

import math
from collections.abc import Iterator, Sequence
from contextlib import ExitStack, contextmanager
from typing import Any

from torch import Tensor, nn

BAND, LARGEST_HEAD, MOST_ROUNDED_TOKENS = 64, 256, 1024
# After the rotation, a head's largest number is about this many times its root mean square.
PEAK = 2.6
# A layer keeps its floats if rounding would move the scores of any head by more than this. SmolLM2 has up to 0.06.
MOST_BLUR = 0.15


def cacheable(width: int, head: int) -> bool:
    """As workspace.Cacheable says."""
    return (head == BAND // 2 or (head % BAND == 0 and head <= LARGEST_HEAD)) and width % max(head, BAND) == 0


def suits_encoder(width: int, head: int, tokens: int) -> bool:
    """An encoder's rounded attention, in 16-bit integers, is closer and on processors faster, for the shapes that it takes."""
    rounded = tokens <= MOST_ROUNDED_TOKENS and BAND % head == 0
    return cacheable(width, head) and not rounded


class Blur:
    """Measures a decoder's queries and keys. Some, such as those with large biases, are far longer than the parts that tell keys apart."""

    def __init__(self, layers: Sequence[Any]) -> None:
        self.attentions = [layer.self_attn for layer in layers]
        self.outputs: dict[nn.Module, Tensor] = {}

    @staticmethod
    def sources(attention: Any) -> tuple[nn.Module, nn.Module]:
        return getattr(attention, "q_norm", attention.q_proj), getattr(attention, "k_norm", attention.k_proj)

    @contextmanager
    def measuring(self) -> Iterator[None]:
        with ExitStack() as hooks:
            for attention in self.attentions:
                for source in self.sources(attention):
                    hooks.enter_context(source.register_forward_hook(lambda module, _, output: self.outputs.update({module: output})))
            yield

    def of(self, attention: Any) -> float:
        """Returns the standard deviation that rounding both to 8 bits adds to the scores of the worst head."""
        size = attention.head_dim
        queries, keys = (self.outputs[source][0].flatten(1).unflatten(1, (-1, size)).norm(dim=2).mean(0) for source in self.sources(attention))
        longest = float((queries.view(len(keys), -1) * keys[:, None]).max())
        return float(attention.scaling) * longest * PEAK / 127 * math.sqrt(2 / 12 / size)

    def allows_integers(self, attention: Any) -> bool:
        return cacheable(attention.k_proj.out_features, attention.head_dim) and self.of(attention) <= MOST_BLUR
