"""Translates a tokenizer's normalizers to steps, by asking Hugging Face's what they make of each character."""

import base64
import unicodedata
from collections.abc import Callable

import numpy as np
from tokenizers import normalizers

from . import Refusal
from .modelfile import Json, Writer
from .patterns import parse_setting, write_pattern
from .tables import CODE_POINTS, Pair, all_characters, code_points, write_pairs, write_ranges, write_texts

ITSELF = b"\xff"


def write_map(out: Writer, change: Callable[[str], str]) -> Json:
    texts: dict[bytes, int] = {}
    choices = np.zeros(CODE_POINTS, np.uint32)
    choices[code_points(all_characters())] = [texts.setdefault(change(c).encode().replace(c.encode(), ITSELF), len(texts)) for c in all_characters()]
    return {"Map": {"Choices": write_ranges(out, choices), "Texts": write_texts(out, list(texts))}}


def write_marks(out: Writer, composes: bool) -> Json:
    # Unicode never changes a class or a composition. So Python's tables serve, for the characters that Hugging Face's have.
    decompose, highest, lowest = normalizers.NFD().normalize_str, "\u0345", "\u0334"
    classes = np.zeros(CODE_POINTS, np.uint32)
    for c in filter(unicodedata.combining, all_characters()):
        if not decompose(highest + c + lowest).startswith(highest):
            classes[ord(c)] = unicodedata.combining(c)
    return {"Marks": {"Classes": write_ranges(out, classes), "Compositions": write_pairs(out, compositions()) if composes else None}}


def compositions() -> dict[Pair, Pair]:
    compose, found = normalizers.NFC().normalize_str, {}
    for c in all_characters():
        apart = unicodedata.normalize("NFD", c)
        if len(apart) > 1 and compose(apart) == c:
            # Hangul's syllables are listed by no table, and each is a shorter one with its last letter.
            first, second = [int(n, 16) for n in unicodedata.decomposition(c).split()] or map(ord, compose(apart[:-1]) + apart[-1])
            found[first, second] = ord(c), 0
    return found


def write_bert_normalizer(out: Writer, setting: Json) -> list[Json]:
    def only(**steps: bool) -> Json:
        nothing = dict.fromkeys(["clean_text", "handle_chinese_chars", "strip_accents", "lowercase"], False)
        return write_map(out, normalizers.BertNormalizer(**nothing | steps).normalize_str)

    cleaning, lowercase = {name: setting[name] for name in ("clean_text", "handle_chinese_chars")}, setting["lowercase"]
    if not (lowercase if setting["strip_accents"] is None else setting["strip_accents"]):
        return [only(**cleaning, lowercase=lowercase)]
    return [only(**cleaning), *write_normalizer(out, {"type": "NFD"}), only(strip_accents=True, lowercase=lowercase)]


def write_normalizer(out: Writer, setting: Json | None) -> list[Json]:
    if setting is None:
        return []
    match kind := setting["type"]:
        case "Sequence":
            return [step for inner in setting["normalizers"] for step in write_normalizer(out, inner)]
        case "BertNormalizer":
            return write_bert_normalizer(out, setting)
        case "NFC" | "NFD" | "NFKC" | "NFKD":
            decomposer = normalizers.NFKD() if "K" in kind else normalizers.NFD()
            return [write_map(out, decomposer.normalize_str), write_marks(out, composes=kind.endswith("C"))]
        case "Lowercase" | "StripAccents" | "Nmt":
            return [write_map(out, getattr(normalizers, kind)().normalize_str)]
        case "Replace":
            return [{"Replace": write_pattern(out, parse_setting(setting["pattern"])), "With": setting["content"]}]
        case "Prepend":
            return [{"Prepend": setting["prepend"]}]
        case "Strip":
            return [{"TrimsLeft": setting["strip_left"], "TrimsRight": setting["strip_right"]}]
        case "Precompiled":
            rules = base64.b64decode(setting["precompiled_charsmap"] or "")
            return [{"Precompiled": {"Offset": out.add(rules), "Bytes": len(rules)}}] if rules else []
    raise Refusal(f"its tokenizer has a normalizer that Capline lacks: {kind}")
