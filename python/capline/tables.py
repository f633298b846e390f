"""Writes the tables that internal/inference/tokenizer/tables.go describes."""

from collections.abc import Mapping, Sequence
from functools import cache

import numpy as np
from numpy.typing import NDArray

from .modelfile import Json, Writer

NONE = 2**32 - 1
CODE_POINTS = 0x110000
SLOTS_READ_AT_ONCE = 4

Pair = tuple[int, int]


@cache
def all_characters() -> str:
    return "".join(chr(c) for c in range(CODE_POINTS) if not 0xD800 <= c < 0xE000)


def code_points(text: str) -> NDArray[np.uint32]:
    return np.frombuffer(text.encode("utf-32-le"), "<u4")


def write_ranges(out: Writer, numbers: NDArray[np.uint32]) -> Json:
    """Takes a number for each code point."""
    starts = np.flatnonzero(np.diff(numbers, prepend=-1))
    return {"Offset": out.add(np.concatenate([starts, numbers[starts]]).astype("<u4").tobytes()), "Count": len(starts)}


def write_texts(out: Writer, texts: Sequence[bytes]) -> int:
    ends = np.cumsum([4 * (len(texts) + 1), *map(len, texts)])
    return out.add(ends.astype("<u4").tobytes() + b"".join(texts))


def write_pairs(out: Writer, pairs: Mapping[Pair, Pair]) -> Json:
    entries = np.array([key + value for key, value in sorted(pairs.items())], np.uint64).reshape(-1, 4)
    golden, count = np.uint64(0x9E3779B97F4A7C15), 2 * len(entries) + 1
    mixed = (entries[:, 1] << 32 | entries[:, 0]) * golden
    homes = ((((mixed ^ mixed >> 32) * golden >> 32) * count) >> 32).astype(np.int64)
    order, steps = np.argsort(homes, kind="stable"), np.arange(len(entries))
    # In the order of their homes, each entry takes its home or else the slot after the last entry's.
    places = np.maximum.accumulate(homes[order] - steps) + steps
    slots = np.full((places.max(initial=count) + 1 + SLOTS_READ_AT_ONCE, 4), NONE, "<u4")
    slots[places] = entries[order]
    return {"Offset": out.add(slots.tobytes()), "Homes": count}


class Trie:
    def __init__(self, vocabulary: Mapping[str, int]) -> None:
        self.edges: dict[Pair, Pair] = {}
        for text, token in sorted(vocabulary.items()):
            if text:
                self.edges[self.node(text[:-1]), ord(text[-1])] = self.node(text), token

    def node(self, text: str) -> int:
        """Returns the node that text leads to, and adds it if it is new."""
        node = 0
        for character in text:
            node, _ = self.edges.setdefault((node, ord(character)), (len(self.edges) + 1, NONE))
        return node
