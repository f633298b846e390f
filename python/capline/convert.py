"""Converts a model, and keeps the file only if it matches the original."""

import sys
from pathlib import Path
from tempfile import TemporaryDirectory

import torch
import transformers

from . import Refusal
from .check import judge, run_model
from .classify import Classifier
from .embed import Embedder
from .modelfile import Json, Writer
from .prompt import Prompter
from .samples import SAMPLES
from .source import Source
from .weights import Weights

# Besides activations, a module's memory has its runtime, its tokenizer and their garbage.
OTHER_MIB = 192
MOST_MIB = 2048
# The time limit allows for a core this slow, which is about a fiftieth of a fast one.
SLOW_PRODUCTS_A_SECOND = 5 * 10**9
LEAST_SECONDS, MOST_SECONDS = 60, 24 * 3600


def read(source: str, task: str, max_tokens: int | None = None, prefix: str | None = None) -> Source:
    transformers.logging.set_verbosity_error()
    if task == "classify":
        return Classifier(source, max_tokens, prefix)
    if task == "embed":
        return Embedder(source, max_tokens, prefix)
    if prefix is not None:
        raise Refusal("--prefix is not for --task prompt: put the text in the prompt")
    return Prompter(source, max_tokens)


def limits(model: Source) -> Json:
    activations, products = model.needs()
    memory = OTHER_MIB + (activations >> 20)
    if memory > MOST_MIB:
        raise Refusal(f"its longest document would need {memory} MiB, and a function may have {MOST_MIB}: pass fewer --max-tokens")
    return {"MemoryMiB": memory, "Seconds": min(LEAST_SECONDS + products // SLOW_PRODUCTS_A_SECOND, MOST_SECONDS)}


def write(model: Source, task: str, path: Path, bits: int, integers: bool = True) -> bool:
    """Returns whether any layer has its attention in integers."""
    limits(model)  # It refuses at once what can never fit.
    with path.open("wb") as file, torch.inference_mode():
        out = Writer(file)
        header = model.write(Weights(out, bits, integers))
        out.finish({"Task": task} | limits(model) | header)
    return any(layer["Integers"] for layer in header["Decoder" if task == "prompt" else "Encoder"]["Layers"])


def convert(
    source: str, task: str, output: Path, *, program: str = "capline", max_tokens: int | None = None, prefix: str | None = None, bits: int | None = None
) -> None:
    model, expected = read(source, task, max_tokens, prefix), None
    with TemporaryDirectory(prefix=".converting-", dir=output.parent) as folder, torch.inference_mode():
        draft = Path(folder, "model")
        # Each way is closer to the original than the last, and slower.
        ways = [(width, width == 8) for width in ([bits] if bits else [8, 16])]
        while ways:
            width, integers = ways.pop(0)
            if write(model, task, draft, width, integers):
                ways.insert(0, (width, False))
            rows = run_model(program, draft, model.params, SAMPLES)
            expected = expected or [model.expect(text) for text in SAMPLES]
            verdict = judge(rows, expected)
            way = f"{width} bits" + (" and attention in floats" if width == 8 and not integers else "")
            print(f"With {way}, on {len(SAMPLES)} sample texts, {verdict.words}.", file=sys.stderr)
            if verdict.matches:
                draft.replace(output)
                print(f"Wrote {output}, of {output.stat().st_size / 1e6:,.1f} MB.", file=sys.stderr)
                return
    raise Refusal("the converted model does not match the original, so nothing was written" + (": try --bits 16" if bits == 8 else ""))
