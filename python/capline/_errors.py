"""The program's exit codes, as exceptions."""

from __future__ import annotations

from typing import TYPE_CHECKING

if TYPE_CHECKING:
    import pyarrow as pa

    from ._client import Job
    from ._reports import Report


class Error(Exception):
    """Any failure, in the program's words. A flag that it advises, such as --only-new, is the keyword only_new=True."""

    exit_code: int = 1
    report: Report | None = None
    """What the program printed all the same, such as an audit that did not pass."""
    table: pa.Table | None = None
    """The rows, if they were written all the same. Their column `problem` says which are missing or in doubt."""
    job: Job | None = None
    """The job that has the documents, if a submit or a rerun named one."""


class Failed(Error):
    """The command failed, or an audit did not pass."""


class BadInput(Error, ValueError):
    """An option or the input is wrong, and nothing changed."""

    exit_code = 2


class WrongType(BadInput, TypeError):
    """An argument is the wrong kind of object."""


class Refusal(BadInput):
    """Why a model cannot be converted, in words for the user."""


class Denied(Error):
    """There is no token, or it may not do this."""

    exit_code = 3


class NotFound(Error, LookupError):
    """There is no such job."""

    exit_code = 4


class Unreachable(Error, ConnectionError):
    """The cluster did not answer. It is safe to try again."""

    exit_code = 5


class Held(Error):
    """The job is refused or held, as for documents that were sent before."""

    exit_code = 6


class Incomplete(Error):
    """Some documents have no result, or one that is in doubt."""

    exit_code = 7


class OverCap(Error):
    """A merge has shown that an owner read more than the cap, or may not read the job and has."""

    exit_code = 8


class TimeLimit(Error, TimeoutError):
    """The time for waiting has passed. The job goes on."""

    exit_code = 9


def error_for(exit_code: int, message: str) -> Error:
    kinds: list[type[Error]] = [BadInput, Denied, NotFound, Unreachable, Held, Incomplete, OverCap, TimeLimit]
    return next((kind for kind in kinds if kind.exit_code == exit_code), Failed)(message)
