"""One run of the capline program."""

from __future__ import annotations

import json
import os
import shutil
import signal
import subprocess
import sysconfig
import tempfile
import threading
from collections.abc import Collection, Iterable, Iterator, Mapping, Sized
from contextlib import ExitStack, suppress
from datetime import timedelta
from pathlib import Path
from typing import IO, TYPE_CHECKING, Any, TypeAlias

from ._errors import BadInput, Error, Failed, Incomplete, OverCap, WrongType, error_for
from ._frames import is_a, read_table, write_frame
from ._progress import Display
from ._reports import Report

if TYPE_CHECKING:
    import pyarrow as pa

FilePath: TypeAlias = str | os.PathLike[str]
Flag: TypeAlias = bool | float | FilePath | timedelta | Collection[str] | None

STOP_SECONDS = 10
INTERRUPTED = 130


def find(program: FilePath | None) -> str:
    """A notebook's kernel may lack its own environment's folder on PATH."""
    name = os.fspath(program or os.environ.get("CAPLINE") or "capline")
    found = shutil.which(name) or shutil.which(name, path=sysconfig.get_path("scripts"))
    if found is None:
        raise Failed(f'the program "{name}" was not found: put capline on your PATH, or set CAPLINE to it. In a checkout, `go build ./cmd/capline` makes it')
    return found


def spell(flags: Mapping[str, Flag]) -> Iterator[str]:
    """Keywords as flags. The program says which it lacks."""
    for keyword, value in flags.items():
        flag = "--" + keyword.rstrip("_").replace("_", "-")
        if is_a(value, "numpy", "bool_"):
            value = bool(value)
        if value is None or value is False:
            continue
        elif value is True:
            yield flag
        elif isinstance(value, str | os.PathLike):
            yield f"{flag}={os.fspath(value)}"
        elif isinstance(value, timedelta):
            yield f"{flag}={value.total_seconds():f}s"
        elif isinstance(value, Iterable):
            yield from (f"{flag}={each}" for each in listed(keyword, value))
        else:
            yield f"{flag}={value}"


def listed(keyword: str, values: Iterable[str]) -> Iterable[str]:
    """A generator is empty the second time, so the submit that follows a plan would exclude nobody. A table or a dict would give its headings."""
    if not isinstance(values, Sized) or isinstance(values, Iterator):
        raise WrongType(f"{keyword}= is a {type(values).__name__}, which would be empty the next time that it is used: make it a list")
    if isinstance(values, Mapping | bytes) or len(getattr(values, "shape", [0])) != 1:
        raise WrongType(f"{keyword}= takes a value, or a list, set or column of them, and not this {type(values).__name__}")
    return values


class Call(ExitStack):
    """Documents and rows pass through files with no name, so that not even a crash leaves them behind."""

    def __init__(self, program: str, environment: Mapping[str, str], shows_progress: bool) -> None:
        super().__init__()
        self.program, self.environment, self.shows_progress = program, environment, shows_progress
        self.stdin: IO[bytes] | int = subprocess.DEVNULL
        self.stdout = self.enter_context(tempfile.TemporaryFile())
        self.inherited: list[int] = []
        self.cursor: str | None = None

    def path_of_documents(self, documents: object, flags: Mapping[str, Flag]) -> str:
        if isinstance(documents, str | os.PathLike):
            return os.path.expanduser(documents)
        file = self.stdin = self.enter_context(tempfile.TemporaryFile())
        write_frame(documents, file, frozenset(value for value in flags.values() if isinstance(value, str)))
        file.flush()
        os.lseek(file.fileno(), 0, os.SEEK_SET)
        return "-"

    def path_of_bytes(self, content: bytes) -> str:
        if os.name == "nt":  # It has no path for an open file.
            path = Path(self.enter_context(tempfile.TemporaryDirectory()), "params")
            path.write_bytes(content)
            return str(path)
        file = self.enter_context(tempfile.TemporaryFile(buffering=0))
        file.write(content)
        file.seek(0)
        self.inherited.append(file.fileno())
        return f"/dev/fd/{file.fileno()}"

    def report(self, command: str, arguments: Iterable[str], flags: Mapping[str, Flag]) -> Report:
        """The last line of JSON that the command prints."""
        error, last = self.run(command, arguments, flags), b"{}"
        for line in self.stdout:
            if line.endswith(b"\n"):
                last = line
        report = Report(json.loads(last))
        if error:
            error.report = report or None
            raise error
        return report

    def table(self, command: str, arguments: Iterable[str], flags: Mapping[str, Flag]) -> pa.Table:
        for keyword in ["output", "summary", "format"]:
            if flags.get(keyword):
                raise BadInput(f"this call returns a table, so it takes no {keyword}=. job.save(path) writes a file of any format, and returns its summary")
        error = self.run(command, arguments, {**flags, "format": "parquet"})
        if error is None:
            return self.rows()
        if isinstance(error, Incomplete | OverCap) and self.stdout.read(1):
            error.table = self.rows()
            error.add_note("The rows are in this exception's attribute `table`.")
        raise error

    def rows(self) -> pa.Table:
        table = read_table(self.stdout)
        return table if self.cursor is None else table.replace_schema_metadata({**(table.schema.metadata or {}), b"cursor": self.cursor.encode()})

    def run(self, command: str, arguments: Iterable[str], flags: Mapping[str, Flag]) -> Error | None:
        line = [self.program, command, "--json", "--progress", *spell(flags), "--", *arguments]
        # A terminal interrupts a whole group, and a notebook may not. In a session of its own the program gets just the one
        # signal from here, and a second would end it before it has tidied up. But Python interrupts only its main thread, so
        # the program of any other must hear the terminal itself.
        is_main = threading.current_thread() is threading.main_thread()
        with subprocess.Popen(
            line, stdin=self.stdin, stdout=self.stdout, stderr=subprocess.PIPE, env=self.environment, pass_fds=self.inherited, start_new_session=is_main
        ) as process:
            try:
                error = self.listen(process)
            except BaseException:
                try:
                    process.terminate()
                    with suppress(subprocess.TimeoutExpired):
                        process.communicate(timeout=STOP_SECONDS)
                finally:
                    process.kill()
                raise
        self.stdout.seek(0)
        return error

    def listen(self, process: subprocess.Popen[bytes]) -> Error | None:
        display, error, stray = Display(), None, ""
        try:
            for line in process.stderr or ():
                match event_of(line):
                    case {"error": str(message), "exit_code": int(code)}:
                        error = error_for(code, message)
                    case {"cursor": str(cursor)}:
                        self.cursor = cursor
                    case {"progress": str(text)}:
                        if self.shows_progress:
                            display.progress(text)
                    case {"note": str(text)}:
                        if self.shows_progress:
                            display.note(text)
                    case _:  # A module's own words, or a crash.
                        text = line.decode(errors="replace").rstrip()
                        stray = stray or text
                        display.note(text)
        finally:
            display.clear()
        if process.wait() == 0:  # It is also 0 in a process that ignores SIGCHLD.
            return error
        if process.returncode in (INTERRUPTED, -signal.SIGINT) and threading.current_thread() is not threading.main_thread():
            raise KeyboardInterrupt
        return error or Failed(f"{self.program} ended with code {process.returncode}. {stray}".rstrip())


def event_of(line: bytes) -> Any:
    try:
        return json.loads(line)
    except ValueError:
        return None
