"""The command: python -m capline convert."""

import argparse
import os
import shutil
import sys
from pathlib import Path

from . import Refusal
from ._models import converter
from .modelfile import is_model


def parse(arguments: list[str] | None) -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python -m capline")
    command = parser.add_subparsers(required=True, metavar="convert").add_parser(
        "convert", help="convert a model for capline --model", description="Convert a model, and compare it with the original on sample texts."
    )
    command.add_argument("source", metavar="SOURCE", help="a Hugging Face name, or a folder")
    command.add_argument("--task", required=True, choices=["classify", "embed", "prompt"])
    command.add_argument("-o", "--output", required=True, type=Path, metavar="FILE")
    command.add_argument("--max-tokens", type=int, metavar="N", help="the most tokens read (default: the model's own, and at most 2048 for prompt)")
    command.add_argument("--prefix", metavar="TEXT", help='text before every document, such as "passage: " for E5')
    command.add_argument("--bits", type=int, choices=[8, 16], help="16 is closer to the original, at half the speed (default: 8, if it matches)")
    command.add_argument("--capline", default=os.environ.get("CAPLINE", "capline"), metavar="PROGRAM", help="runs the comparison (default: on PATH)")
    command.add_argument("--overwrite", action="store_true", help="replace FILE even if it is no converted model")
    return parser.parse_args(arguments)


def run(given: argparse.Namespace) -> None:
    program = shutil.which(given.capline)
    if program is None:
        raise Refusal(f'the comparison needs the program "{given.capline}": put capline on your PATH, or name it with --capline')
    if given.output.is_dir() or not given.output.parent.is_dir():
        raise Refusal(f"-o must name a file in a folder that exists, and {given.output} does not")
    if given.output.exists() and not given.overwrite and not is_model(given.output):
        raise Refusal(f"{given.output} exists, and is no converted model: choose another name, or pass --overwrite")
    converter()(given.source, given.task, given.output, program=program, max_tokens=given.max_tokens, prefix=given.prefix, bits=given.bits)


def main(arguments: list[str] | None = None) -> int:
    try:
        run(parse(arguments))
    except (Refusal, OSError) as problem:
        print(f"capline: {problem}", file=sys.stderr)
        return 2 if isinstance(problem, Refusal) else 1
    return 0


if __name__ == "__main__":
    sys.exit(main())
