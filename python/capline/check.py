"""Compares a converted model, as capline runs it, with its original."""

import json
import subprocess
import zlib
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path
from tempfile import TemporaryDirectory

import numpy as np

from . import Refusal
from .modelfile import Json
from .source import Expected, Numbers

LEAST_COSINE = 0.995
# A score may differ by this much at worst, and on average.
MOST_DIFFERENCE = 0.15
MOST_MEAN_DIFFERENCE = 0.04


@dataclass(frozen=True)
class Verdict:
    matches: bool
    words: str


def try_command(program: str, model: Path, params: Json, texts: Sequence[str], folder: Path) -> list[str]:
    """Writes the files that the command reads."""
    documents, parameters = folder / "texts.jsonl", folder / "params.json"
    documents.write_text("".join(json.dumps({"id": f"text{i}", "text": text}) + "\n" for i, text in enumerate(texts)))
    parameters.write_text(json.dumps(params))
    return [program, "try", str(documents), "--model", str(model), "--params", str(parameters), "--format", "jsonl"]


def run_model(program: str, model: Path, params: Json, texts: Sequence[str]) -> list[Json]:
    """Returns the rows that capline try gives."""
    with TemporaryDirectory() as folder:
        command = try_command(program, model, params | {"token_checksum": True}, texts, Path(folder))
        done = subprocess.run(command, capture_output=True, check=False)
    if done.returncode:
        raise Refusal(f"the converted model does not run: {done.stderr.decode(errors='replace').strip()}")
    return [json.loads(line) for line in done.stdout.splitlines()]


def reads_alike(row: Json, expected: Expected) -> bool:
    return bool(row["token_checksum"] == zlib.adler32(np.array(expected.tokens, "<u4").tobytes()) and row["truncated"] == expected.truncated)


def cosine(a: Numbers, b: Numbers) -> float:
    return float(a @ b / (np.linalg.norm(a) * np.linalg.norm(b)))


def judge(rows: Sequence[Json], expected: Sequence[Expected]) -> Verdict:
    pairs = list(zip(rows, expected, strict=True))
    for i, (row, original) in enumerate(pairs):
        if not reads_alike(row, original):
            raise Refusal(f"Capline does not give the tokens that its tokenizer gives, for sample text {i + 1}")
    if "embedding" in rows[0]:
        least = np.min([cosine(np.array(row["embedding"]), original.numbers) for row, original in pairs])
        return Verdict(bool(least >= LEAST_COSINE), f"its embeddings have a cosine of {least:.4f} or more with the original's")
    # A regression's scores may be of any size.
    differences = np.array([np.abs(row["scores"] - original.numbers).max() / max(1, np.abs(original.numbers).max()) for row, original in pairs])
    matches = bool(differences.max() <= MOST_DIFFERENCE and differences.mean() <= MOST_MEAN_DIFFERENCE)
    return Verdict(matches, f"its scores differ from the original's by {differences.mean():.4f} on average, and {differences.max():.4f} at most")
