"""Makes a tokenizer what its files describe, and refuses files that disagree.

Its steps are those in tokenizer.json, where the library has put its class's stock ones. A setting in
tokenizer_config.json is followed if the library applies it to those very steps.
"""

import json
import shutil
from collections.abc import Callable, Collection
from importlib import import_module
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Any

import transformers
from tokenizers import Tokenizer
from transformers.convert_slow_tokenizer import SentencePieceExtractor

from . import Refusal
from .modelfile import Json
from .saved import find, read_json

CONFIG = "tokenizer_config.json"
STEPS = ("normalizer", "pre_tokenizer", "model", "post_processor")
SENTENCEPIECE_FILES = ("tokenizer.model", "sentencepiece.bpe.model", "spiece.model")

Pieces = Callable[[str], list[str]]
# These settings say what tokenizer.json says too. Each has its name there, and a way to see it at work.
# If the files differ, neither is sure to be what the model was trained with.
SAVED_TWICE: dict[str, tuple[str, Callable[[Pieces], bool]]] = {
    "do_lower_case": ("lowercase", lambda pieces: pieces("A") == pieces("a")),
    "strip_accents": ("strip_accents", lambda pieces: pieces("\u00e9") == pieces("e")),
    "tokenize_chinese_chars": ("handle_chinese_chars", lambda pieces: len(pieces("\u5408\u540c")) > 1),
    "add_prefix_space": ("add_prefix_space", lambda pieces: pieces("a") != ["a"]),
}
# These choose a class's stock steps, or say how tokenizer.json was once made.
CHOOSE_STOCK = {*SAVED_TWICE, "tokenizer_class", "backend", "legacy", "added_tokens_decoder"}


def load(source: str, subfolder: str = "") -> Any:
    return transformers.AutoTokenizer.from_pretrained(source, subfolder=subfolder, trust_remote_code=False)


def check_sentencepiece(source: str, subfolder: str = "") -> None:
    """Whatever keeps the library from reading SentencePiece's model, it asks for tiktoken."""
    if find(source, "tokenizer.json", subfolder):
        return
    for path in filter(None, (find(source, name, subfolder) for name in SENTENCEPIECE_FILES)):
        try:
            import_module("sentencepiece")
            SentencePieceExtractor(str(path))
        except ImportError as problem:
            raise Refusal(f"it has no tokenizer.json, and to read its {path.name} takes two more packages: pip install sentencepiece protobuf") from problem
        except Exception as problem:
            raise Refusal(f"it has no tokenizer.json, and its {path.name} is not a whole model of SentencePiece's") from problem


def settle(tokenizer: Any, source: str, subfolder: str = "", *, continues: bool = False) -> None:
    """A model that continues a text gets no token after it, and in a chat only the template's before it."""
    if not tokenizer.is_fast:
        return
    settings = read_json(source, CONFIG, subfolder)
    check_ignored(tokenizer, settings)
    if path := find(source, "tokenizer.json", subfolder):
        # sentence-transformers changes the tokenizer that it has loaded, so only a fresh one shows what the library made of the files.
        restore_steps(tokenizer.backend_tokenizer, load(source, subfolder).backend_tokenizer, path, settings)
    check_ends(tokenizer, settings, ("bos", "eos") if not continues else () if tokenizer.chat_template else ("bos",))


def check_ignored(tokenizer: Any, settings: Json) -> None:
    """Only the slow tokenizers of transformers 4 heed these."""
    whole = {token.content for token in tokenizer.added_tokens_decoder.values()}
    asked = {
        "do_basic_tokenize": settings.get("do_basic_tokenize") is False,
        "never_split": not whole.issuperset(settings.get("never_split") or []),
        "sp_model_kwargs": bool(settings.get("sp_model_kwargs")),
    }
    for name, is_asked in asked.items():
        if is_asked:
            raise Refusal(f"its {CONFIG} has {name} {json.dumps(settings[name])}, which Capline lacks: take that out if the model was trained with a fast tokenizer")


def check_ends(tokenizer: Any, settings: Json, ends: Collection[str]) -> None:
    """transformers 4 heeds the settings, and 5 heeds tokenizer.json."""
    opening, closing = tokens_around(tokenizer)
    for end in ends:
        name, token = f"add_{end}_token", getattr(tokenizer, f"{end}_token_id")
        added = token in (opening if end == "bos" else closing)
        if token is not None and settings.get(name) not in (None, added):
            raise Refusal(
                f"its {CONFIG} has {name} {json.dumps(settings[name])}, and its tokenizer.json adds {'that' if added else 'no such'} token: "
                f"load the tokenizer, set its {name} as the model was trained, and save it again"
            )


def tokens_around(tokenizer: Any) -> tuple[list[int], list[int]]:
    """Returns the tokens that it puts before a text, and after."""
    example = tokenizer("a")
    own = [i for i, sequence in enumerate(example.sequence_ids()) if sequence is not None]
    if not own:
        raise Refusal("it lacks its tokenizer's files, such as tokenizer.json")
    return example.input_ids[: own[0]], example.input_ids[own[-1] + 1 :]


def restore_steps(backend: Tokenizer, fresh: Tokenizer, path: Path, settings: Json) -> None:
    saved = Tokenizer.from_file(str(path))
    in_file, loaded, in_use = (json.loads(each.to_str()) for each in (saved, fresh, backend))
    # A file may leave the tokens around a text to its class.
    differing = [step for step in STEPS if in_file[step] != loaded[step] and (in_file[step] or step != "post_processor")]
    if not differing:
        return
    for name, (key, shows) in SAVED_TWICE.items():
        own, stock = (shows(pieces_of(each)) for each in (saved, fresh))
        steps = [(in_file[step] or {}, loaded[step] or {}) for step in ("normalizer", "pre_tokenizer")]
        if own != stock == settings.get(name) or any(key in a and key in b and a[key] != b[key] for a, b in steps):
            raise Refusal(f"its tokenizer.json and its {CONFIG} differ on {name}, or the second lacks it: make them agree")
    others = sorted(name for name in settings if name not in CHOOSE_STOCK and not name.endswith(("_token", "_tokens")))
    plain = steps_without(others, settings, path.parent)
    for step in differing:
        if plain[step] == loaded[step]:
            if in_use[step] != loaded[step]:
                raise Refusal(f"its tokenizer.json has a {step} of its own, which Capline cannot join with its Transformer module's settings")
            setattr(backend, step, getattr(saved, step))
        elif plain[step] != in_file[step]:
            acting = [name for name in others if steps_without([name], settings, path.parent)[step] != loaded[step]]
            raise Refusal(f"its tokenizer.json has a {step} of its own, which Capline cannot join with {', '.join(acting or others)} in its {CONFIG}")


def pieces_of(tokenizer: Tokenizer) -> Pieces:
    def pieces(text: str) -> list[str]:
        text = tokenizer.normalizer.normalize_str(text) if tokenizer.normalizer else text
        return [piece for piece, _ in tokenizer.pre_tokenizer.pre_tokenize_str(text)] if tokenizer.pre_tokenizer else [text]

    return pieces


def steps_without(names: Collection[str], settings: Json, folder: Path) -> Any:
    """Returns the steps that the library would load, if the folder lacked these settings."""
    with TemporaryDirectory() as copy:
        for file in [*folder.glob("*.json"), *folder.glob("*.txt"), *filter(Path.exists, map(folder.joinpath, SENTENCEPIECE_FILES))]:
            shutil.copyfile(file, Path(copy, file.name))
        Path(copy, CONFIG).write_text(json.dumps({name: value for name, value in settings.items() if name not in names}))
        return json.loads(load(copy).backend_tokenizer.to_str())
