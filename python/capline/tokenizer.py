"""Translates a tokenizer for internal/inference/tokenizer."""

import json
from collections.abc import Collection

import numpy as np
from tokenizers import AddedToken, Tokenizer

from . import Refusal
from .modelfile import Json, Writer
from .normalizers import write_normalizer
from .splitters import byte_alphabet, write_splitter
from .tables import NONE, Trie, write_pairs, write_texts

BYTE_NAMES = [f"<0x{byte:02X}>" for byte in range(256)]
UNKNOWN_PENALTY = 10


def write_tokenizer(out: Writer, tokenizer: Tokenizer, spelled: int = 0, marks: Collection[int] = ()) -> Json:
    """For a model that writes, spelled is the number of tokens that it chooses from, and marks are those of its chat template."""
    setting = json.loads(tokenizer.to_str())
    writers = {"WordPiece": write_word_piece, "BPE": write_bpe, "Unigram": write_unigram}
    kind = setting["model"]["type"]
    if kind not in writers:
        raise Refusal(f"its tokenizer is {kind}, and Capline has only {', '.join(writers)}")
    splitters = write_splitter(out, setting["pre_tokenizer"])
    byte_level = any("Alphabet" in step for step in splitters)
    added = tokenizer.get_added_tokens_decoder()
    if tokenizer.encode_special_tokens:
        # The library still finds a special token, and then skips it with any other that overlaps it.
        if spelled or not all(token.special for token in added.values()):
            raise Refusal("its tokenizer has split_special_tokens, which Capline lacks for a prompt, or beside added tokens that are not special")
        added = {}
    for mark in marks:
        token = added.get(mark) or AddedToken(tokenizer.id_to_token(mark))
        if token.content.strip():
            check_mark(token.content, setting["model"], tokenizer, byte_level)
            token.special, added[mark] = True, token
    return {
        "Added": added_tokens(tokenizer, added, normalized=False, chats=spelled > 0),
        "AddedLater": added_tokens(tokenizer, added, normalized=True, chats=spelled > 0),
        "Normalizers": write_normalizer(out, setting["normalizer"]),
        "Splitters": splitters,
        kind: writers[kind](out, setting["model"]),
        "Spellings": write_texts(out, spellings(tokenizer, spelled, byte_level)),
    }


def check_mark(text: str, model: Json, tokenizer: Tokenizer, byte_level: bool) -> None:
    """A document's text must have some way to be read without the mark."""
    token = tokenizer.model.token_to_id(text)
    if token is None:
        return
    if len(text) == 1:
        raise Refusal(f"its chat template has the mark {text!r}, and its tokenizer has no other token for that character in a document")
    if not (byte_level or model.get("byte_fallback")) and (text == model.get("unk_token") or token == model.get("unk_id")):
        raise Refusal(f"its chat template has the mark {text!r}, which any character that its tokenizer lacks would become")


def added_tokens(tokenizer: Tokenizer, added: dict[int, AddedToken], normalized: bool, chats: bool) -> Json:
    """In a chat, special tokens are found before normalizing, while it is still known which text is the document's."""
    tokens = []
    for number, token in sorted(added.items()):
        if token.single_word:
            raise Refusal(f"its tokenizer's {token.content!r} has single_word, which Capline lacks")
        text = tokenizer.normalizer.normalize_str(token.content) if normalized and tokenizer.normalizer else token.content
        if (token.normalized and not (chats and token.special)) == normalized and text:
            tokens.append({"Text": text, "ID": number, "Special": token.special, "TakesLeft": token.lstrip, "TakesRight": token.rstrip})
    return {"Tokens": sorted(tokens, key=lambda token: -len(token["Text"]))}


def spellings(tokenizer: Tokenizer, count: int, byte_level: bool) -> list[bytes]:
    added, byte_of = tokenizer.get_added_tokens_decoder(), {c: byte for byte, c in enumerate(byte_alphabet() if byte_level else BYTE_NAMES)}

    def spell(token: int) -> bytes:
        name: str = tokenizer.id_to_token(token) or ""
        if token in added:
            return b"" if added[token].special else name.encode()
        if byte_level:
            return bytes(byte_of[c] for c in name if c in byte_of)
        return bytes([byte_of[name]]) if name in byte_of else name.replace("\u2581", " ").encode()

    return [spell(token) for token in range(count)]


def byte_tokens(model: Json, vocabulary: dict[str, int]) -> list[int]:
    if not model["byte_fallback"]:
        return []
    if not vocabulary.keys() >= set(BYTE_NAMES):
        raise Refusal("its tokenizer falls back on bytes, but lacks a token for some of them")
    return [vocabulary[name] for name in BYTE_NAMES]


def write_word_piece(out: Writer, model: Json) -> Json:
    trie = Trie(model["vocab"])
    return {
        "Continuing": trie.node(model["continuing_subword_prefix"]),
        "Vocabulary": write_pairs(out, trie.edges),
        "Unknown": model["vocab"][model["unk_token"]],
        "LongestWord": model["max_input_chars_per_word"],
    }


def write_bpe(out: Writer, model: Json) -> Json:
    for option in ("dropout", "continuing_subword_prefix", "end_of_word_suffix"):
        if model[option]:
            raise Refusal(f"its tokenizer is BPE with {option}, which Capline lacks")
    tokens = model["vocab"]
    return {
        "Vocabulary": write_pairs(out, Trie({text: n for text, n in tokens.items() if model["ignore_merges"] or len(text) == 1}).edges),
        "Merges": write_pairs(out, {(tokens[a], tokens[b]): (rank, tokens[a + b]) for rank, (a, b) in enumerate(model["merges"])}),
        "WholeWords": model["ignore_merges"],
        "Bytes": byte_tokens(model, tokens),
        "Unknown": tokens.get(model["unk_token"], NONE),
        "FusesUnknown": model["fuse_unk"],
    }


def write_unigram(out: Writer, model: Json) -> Json:
    if model["unk_id"] is None:
        raise Refusal("its tokenizer has no token for what is unknown")
    tokens, scores = {text: n for n, (text, _) in enumerate(model["vocab"])}, [score for _, score in model["vocab"]]
    return {
        "Vocabulary": write_pairs(out, Trie(tokens).edges),
        "Scores": out.add(np.array(scores, "<f8").tobytes()),
        "Unknown": model["unk_id"],
        "UnknownScore": min(scores) - UNKNOWN_PENALTY,
        "Bytes": byte_tokens(model, tokens),
    }
