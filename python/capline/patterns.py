"""Translates a tokenizer's regular expressions to the form of internal/inference/tokenizer/pattern.go."""

import re
from collections.abc import Sequence
from functools import cache
from typing import NamedTuple

import numpy as np
from tokenizers import Regex, normalizers

from . import Refusal
from .modelfile import Json, Writer
from .tables import CODE_POINTS, all_characters, code_points, write_ranges

ANY_NUMBER = 2**31 - 1
MOST_CLASSES = 32

CLASS = r"\[(?:\\.|[^\]\[\\])+\]|\\[pP]\{\w+\}|\\[sSdDwWrnt]|\\[^A-Za-z0-9]|[^\\\[\](){}|?*+^$]"
PART = re.compile(
    rf"(?P<bar>\|)|\(\?i:(?P<words>[\w'|]+)\)(?=\||\Z)|\(\?!(?P<absent>{CLASS})\)|(?P<class>{CLASS})(?P<count>[?*+]|\{{\d+(?:,\d*)?\}})?"
)
COUNTS = {None: "{1}", "?": "{0,1}", "*": "{0,}", "+": "{1,}"}


class Repeat(NamedTuple):
    members: str
    least: int = 1
    most: int = 1
    absent: bool = False


Series = Sequence[Repeat]


def all_but(characters: str) -> str:
    return np.setdiff1d(code_points(all_characters()), code_points(characters), assume_unique=True).tobytes().decode("utf-32-le")


@cache
def members(expression: str) -> str:
    """Asks Hugging Face's own engine which characters are in a class."""
    return all_but(normalizers.Replace(Regex(f"(?:{expression})+"), "").normalize_str(all_characters()))


def parse(expression: str) -> list[Series]:
    unknown = Refusal(f"its tokenizer has a regular expression of a form that Capline lacks: {expression!r}")
    alternatives: list[list[Repeat]] = [[]]
    at = 0
    while at < len(expression):
        part = PART.match(expression, at)
        if part is None or part["words"] and alternatives[-1]:
            raise unknown
        if part["bar"]:
            alternatives.append([])
        elif part["words"]:
            alternatives[-1:] = [[Repeat(members(f"(?i:{c})")) for c in word] for word in part["words"].split("|")]
        elif part["absent"]:
            alternatives[-1].append(Repeat(members(part["absent"]), least=0, absent=True))
        else:
            bounds = COUNTS.get(part["count"], part["count"]).strip("{}").split(",")
            alternatives[-1].append(Repeat(members(part["class"]), int(bounds[0]), int(bounds[-1] or ANY_NUMBER)))
        at = part.end()
    if not all(any(repeat.least for repeat in series) for series in alternatives):
        raise unknown
    return list(alternatives)


def parse_setting(pattern: Json) -> list[Series]:
    """Reads a pattern of tokenizer.json, which is either an expression or plain text."""
    if "Regex" in pattern:
        return parse(pattern["Regex"])
    return [[Repeat(c) for c in pattern["String"]]] if pattern["String"] else []


def write_pattern(out: Writer, alternatives: Sequence[Series]) -> Json:
    classes = list(dict.fromkeys(repeat.members for series in alternatives for repeat in series))
    if len(classes) > MOST_CLASSES:
        raise Refusal(f"its tokenizer has a regular expression with over {MOST_CLASSES} classes of characters")
    bits = np.zeros(CODE_POINTS, np.uint32)
    for i, characters in enumerate(classes):
        bits[code_points(characters)] |= 1 << i
    return {
        "Classes": write_ranges(out, bits),
        "Alternatives": [
            [{"Class": 1 << classes.index(r.members), "Least": r.least, "Most": r.most, "Absent": r.absent} for r in series] for series in alternatives
        ],
    }
