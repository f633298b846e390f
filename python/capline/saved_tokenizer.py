"""Gives a tokenizer the steps in its tokenizer.json, where the library has put its class's stock ones."""

import json
from typing import Any

import transformers
from tokenizers import Tokenizer

from . import Refusal
from .saved import find

STEPS = ("normalizer", "pre_tokenizer", "model", "post_processor")
# These are in tokenizer_config.json too, under the second name. If the files differ, neither is sure to be what the model was trained with.
SAVED_TWICE = {
    "lowercase": "do_lower_case",
    "strip_accents": "strip_accents",
    "handle_chinese_chars": "tokenize_chinese_chars",
    "add_prefix_space": "add_prefix_space",
}


def restore_steps(tokenizer: Any, source: str, subfolder: str = "") -> None:
    path = find(source, "tokenizer.json", subfolder)
    if not path or not tokenizer.is_fast:
        return
    saved, backend = Tokenizer.from_file(str(path)), tokenizer.backend_tokenizer
    # sentence-transformers changes the tokenizer that it has loaded, so only a fresh one shows what the library made of the file.
    fresh: Any = transformers.AutoTokenizer.from_pretrained(source, subfolder=subfolder, trust_remote_code=False)
    in_file, loaded, in_use = (json.loads(each.to_str()) for each in (saved, fresh.backend_tokenizer, backend))
    for step in STEPS:
        own, stock = in_file[step] or {}, loaded[step] or {}
        # A file may leave the tokens around a text to its class.
        if own == stock or (step == "post_processor" and not own):
            continue
        for key, name in SAVED_TWICE.items():
            if step != "post_processor" and key in own and key in stock and own[key] != stock[key]:
                raise Refusal(f"its tokenizer.json has {key} {json.dumps(own[key])}, and {name} in its tokenizer_config.json does not: make them agree")
        if in_use[step] != loaded[step]:
            raise Refusal(f"its tokenizer.json has a {step} of its own, which Capline cannot join with its Transformer module's settings")
        setattr(backend, step, getattr(saved, step))
