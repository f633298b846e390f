"""Refuses a folder that has two different sets of weights.

Saving a model leaves the files of an earlier one that had another layout, and the library may prefer those. The
comparison would then have the earlier model on both sides.
"""

import re
from collections import defaultdict
from pathlib import Path
from typing import Any

from transformers.modeling_utils import load_state_dict

from . import Refusal
from .saved import find, read_json

WEIGHTS = re.compile(r"(model|pytorch_model)(\.\w+)?(?:-\d+(-of-\d+))?(\.\w+)?\.(safetensors|bin)")


def weight_files(source: str, subfolder: str) -> list[Path]:
    if Path(source).is_dir():
        return sorted(Path(source, subfolder).glob("*"))
    # A hub keeps the older format beside most models, and nobody who names one is given that.
    shards = set(read_json(source, "model.safetensors.index.json", subfolder).get("weight_map", {}).values())
    whole = find(source, "model.safetensors", subfolder) if shards else None
    return [whole, *filter(None, (find(source, name, subfolder) for name in sorted(shards)))] if whole else []


def check_one_set(source: str, subfolder: str = "") -> None:
    sets: dict[tuple[str | None, ...], list[Path]] = defaultdict(list)
    for path in weight_files(source, subfolder):
        if name := WEIGHTS.fullmatch(path.name):
            sets[name.groups()].append(path)
    first, *others = list(sets.values()) or [[]]
    for other in others:
        if not are_copies(first, other):
            one, another = (Path(subfolder, files[0].name).as_posix() + " with its other shards" * (len(files) > 1) for files in (first, other))
            raise Refusal(f"it has two sets of weights, {one} and {another}: move the one that you do not mean out of its folder")


def are_copies(*sets: list[Path]) -> bool:
    """Published folders often have one model in two formats, of which only one repeats tied weights."""
    try:
        fewer, more = sorted(({name: weight for path in files for name, weight in load_state_dict(str(path)).items()} for files in sets), key=len)
    except Exception:  # The libraries have a dozen kinds for a damaged file.
        return False
    if not all(name in more and same(weight, more[name]) for name, weight in fewer.items()):
        return False
    return all(not more[name].is_floating_point() or any(same(more[name], weight) for weight in fewer.values()) for name in more.keys() - fewer.keys())


def same(a: Any, b: Any) -> bool:
    narrower = min(a.dtype, b.dtype, key=lambda kind: kind.itemsize)
    return bool(a.shape == b.shape and a.to(narrower).equal(b.to(narrower)))
