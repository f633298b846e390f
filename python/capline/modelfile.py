"""Writes a model's file, which internal/inference/header describes. The header's keys are the names of Go's fields."""

import json
import struct
from contextlib import suppress
from pathlib import Path
from typing import Any, BinaryIO

Json = dict[str, Any]

FAMILY = b"capline model "
START = struct.Struct("<16sQQ")
ALIGNMENT = 64


def is_model(path: Path) -> bool:
    with path.open("rb") as file:
        return file.read(len(FAMILY)) == FAMILY


def task_in(path: Path) -> str | None:
    """Returns None for what is no whole model. The program says why, when it is given that."""
    if not path.is_file() or not is_model(path):
        return None
    with path.open("rb") as file, suppress(struct.error, ValueError, KeyError):
        _, offset, size = START.unpack(file.read(START.size))
        if offset + size == path.stat().st_size:
            file.seek(offset)
            return str(json.load(file)["Task"])
    return None


class Writer:
    def __init__(self, file: BinaryIO) -> None:
        self.file = file
        self.extend(bytes(START.size))

    def add(self, content: bytes = b"") -> int:
        """Begins a part of the file, and returns its offset."""
        self.extend(bytes(-self.file.tell() % ALIGNMENT))
        offset = self.file.tell()
        self.extend(content)
        return offset

    def extend(self, content: bytes) -> None:
        self.file.write(content)

    def finish(self, header: Json) -> None:
        content = json.dumps(header, separators=(",", ":"), allow_nan=False).encode()
        offset = self.add(content)
        self.file.seek(0)
        self.file.write(START.pack(FAMILY + b"2\n", offset, len(content)))
