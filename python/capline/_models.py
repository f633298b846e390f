"""Converts a model once, and keeps the file."""

import hashlib
import json
import os
from collections.abc import Callable
from pathlib import Path
from typing import Literal, TypeAlias, get_args

from ._errors import BadInput, Refusal
from .modelfile import task_in

Task: TypeAlias = Literal["classify", "embed", "prompt"]
# This rises when a converter is found to have written wrong files, so that none of those is taken from the cache.
CONVERTER = 3


def is_converted(model: str | os.PathLike[str]) -> bool:
    """Whether it is meant as a file, so that a mistyped one is not sought at Hugging Face."""
    return not os.path.isdir(model) and (not isinstance(model, str) or os.path.exists(model) or model.endswith(".model") or model.startswith("s3://") or os.path.isabs(model))


def check_task(model: str | os.PathLike[str], task: Task) -> None:
    if (own := task_in(Path(model))) not in (None, task):
        raise BadInput(f"{model} was converted to {own}, and task= is {task!r}: leave task= out, or convert the original for that task")


def converted(source: str, program: str, task: Task | None, max_tokens: int | None, prefix: str | None, bits: int | None) -> Path:
    """A name keeps its first conversion, since a repeated submit finds its job only by the very same model."""
    if task not in (None, *get_args(Task)) or bits not in (None, 8, 16):
        raise Refusal(f"task must be one of {get_args(Task)}, and bits 8 or 16")
    files = []
    if os.path.isdir(source):
        source = os.path.abspath(source)
        files = [(str(file), file.stat().st_size, file.stat().st_mtime_ns) for file in sorted(Path(source).rglob("*")) if file.is_file()]
    digest = hashlib.sha256(json.dumps([CONVERTER, source, files, task, max_tokens, prefix, bits]).encode()).hexdigest()
    folder = Path(os.environ.get("XDG_CACHE_HOME") or Path.home() / ".cache", "capline", "models")
    path = folder / f"{Path(source).name}-{digest[:16]}.model"
    if not path.exists():
        convert = converter()
        folder.mkdir(parents=True, exist_ok=True)
        convert(source, task or task_of(source), path, program=program, max_tokens=max_tokens, prefix=prefix, bits=bits)
    return path


def converter() -> Callable[..., None]:
    """PyTorch takes seconds to load, and is installed only on request."""
    os.environ.setdefault("OMP_WAIT_POLICY", "PASSIVE")  # On a busy machine, threads that spin for each other take twenty times as long.
    try:
        from .convert import convert
    except ModuleNotFoundError as problem:
        raise Refusal(f"converting a model takes PyTorch and more ({problem}): pip install './python[convert]', or use a file that was converted elsewhere") from problem
    return convert


def task_of(source: str) -> Task:
    """What a model was saved for. An embedder may keep its base's architecture, so its modules come before that."""
    from transformers.utils import cached_file

    try:
        config = json.loads(Path(cached_file(source, "config.json") or "").read_bytes())
        modules = cached_file(source, "modules.json", _raise_exceptions_for_missing_entries=False)
    except (OSError, ValueError) as problem:
        raise Refusal(f"{source} is no converted file, and cannot be read as a Hugging Face model: {problem}") from problem
    architecture = "".join(config.get("architectures") or [])
    if architecture.endswith("ForSequenceClassification"):
        return "classify"
    if modules:
        return "embed"
    if architecture.endswith("ForCausalLM"):
        return "prompt"
    raise Refusal(f"{source} does not say what it is for: pass task= one of {get_args(Task)}")
