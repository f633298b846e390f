"""Translates a tokenizer's pre-tokenizers to steps."""

import re
from collections.abc import Sequence

from tokenizers import pre_tokenizers

from . import Refusal
from .modelfile import Json, Writer
from .normalizers import write_map
from .patterns import ANY_NUMBER, Repeat, Series, all_but, members, parse, parse_setting, write_pattern
from .tables import all_characters

GPT2_WORDS = r"'s|'t|'re|'ve|'m|'ll|'d| ?\p{L}+| ?\p{N}+| ?[^\s\p{L}\p{N}]+|\s+(?!\S)|\s+"


def byte_alphabet() -> str:
    """Returns the character that stands for each byte in a byte-level vocabulary."""
    alphabet = set(pre_tokenizers.ByteLevel.alphabet())
    others = iter(sorted(c for c in alphabet if ord(c) > 255))
    return "".join(chr(byte) if chr(byte) in alphabet else next(others) for byte in range(256))


def isolated_by(splitter: pre_tokenizers.PreTokenizer) -> str:
    """Returns the characters of which a pre-tokenizer makes pieces of their own."""
    pieces = splitter.pre_tokenize_str("aa".join(["", *all_characters(), ""]))
    return "".join(piece for piece, _ in pieces if len(piece) == 1)


def write_splitter(out: Writer, setting: Json | None) -> list[Json]:
    def split(alternatives: Sequence[Series], keeps_gaps: bool) -> list[Json]:
        return [{"Split": write_pattern(out, alternatives), "KeepsGaps": keeps_gaps}]

    match setting:
        case None:
            return []
        case {"type": "Sequence"}:
            return [step for inner in setting["pretokenizers"] for step in write_splitter(out, inner)]
        case {"type": "BertPreTokenizer"}:
            punctuation = isolated_by(pre_tokenizers.BertPreTokenizer())
            return split([[Repeat(all_but(punctuation + members(r"\s")), most=ANY_NUMBER)], [Repeat(punctuation)]], keeps_gaps=False)
        case {"type": "WhitespaceSplit"}:
            return split(parse(r"\S+"), keeps_gaps=False)
        case {"type": "Digits", "individual_digits": alone}:
            digits = isolated_by(pre_tokenizers.Digits(individual_digits=True))
            return split([[Repeat(digits, most=1 if alone else ANY_NUMBER)]], keeps_gaps=True)
        case {"type": "Split", "behavior": "Isolated"} | {"type": "Split", "behavior": "Removed", "invert": True}:
            return split(parse_setting(setting["pattern"]), keeps_gaps=setting["behavior"] == "Isolated")
        case {"type": "ByteLevel"}:
            steps: list[Json] = [{"Prepend": " ", "Once": True}] if setting["add_prefix_space"] else []
            if setting["use_regex"]:
                steps += split(parse(GPT2_WORDS), keeps_gaps=True)
            return [*steps, {"Alphabet": [ord(c) for c in byte_alphabet()]}]
        case {"type": "Metaspace", "replacement": str(mark), "prepend_scheme": scheme}:
            steps = [write_map(out, lambda c: mark if c == " " else c)]
            if scheme != "never":
                steps.append({"Prepend": mark, "Once": True, "FirstOnly": scheme == "first"})
            if setting["split"]:
                steps += split(parse(f"{re.escape(mark)}[^{re.escape(mark)}]*"), keeps_gaps=True)
            return steps
    raise Refusal(f"its tokenizer has a pre-tokenizer that Capline lacks: {setting}")
