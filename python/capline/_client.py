"""The program's commands, as methods. Any further keyword is one of the command's flags: id_column="n" is --id-column=n."""

from __future__ import annotations

import os
from collections.abc import Collection, Iterable, Mapping
from dataclasses import dataclass, field
from datetime import timedelta
from pathlib import Path
from typing import TYPE_CHECKING, Self, SupportsFloat, TypeAlias

from . import _models, _params
from ._errors import BadInput, Error, TimeLimit
from ._models import Task
from ._program import Call, FilePath, Flag, find
from ._reports import Audit, Report, Status

if TYPE_CHECKING:
    import pyarrow as pa

Params: TypeAlias = Mapping[str, object] | type[_params.HasSchema] | FilePath | None
Names: TypeAlias = str | Collection[str]


@dataclass(frozen=True, kw_only=True)
class Client:
    """One customer's view of a cluster. What is left out is found as the program finds it."""

    home: FilePath | None = None
    """The profile, which keeps the login and jobs' secrets."""
    token: str | None = field(default=None, repr=False)
    program: FilePath | None = None
    progress: bool = True
    """Whether notes and progress go to standard error."""

    def submit(
        self, documents: object, *, model: FilePath | None = None, task: Task | None = None, params: Params = None, cap: str | float | None = None,
        name: str | None = None, exclude: Names = (), require: Names = (), id_column: str | None = None, text_column: str | None = None,
        family_column: str | None = None, matter: str | None = None, only_new: bool = False, **flags: Flag,
    ) -> Job:  # fmt: skip
        """Seals and uploads documents. Repeated, it carries on an upload that broke off, or returns the job that exists.

        documents is a pandas, Polars or Arrow table, a dict of columns, a path or an s3:// URL.
        model is a converted file, or a Hugging Face name or folder. params is a dict, a Pydantic model or a file.
        With matter, the job is a batch of that, and sends only what is new. `capline.matter(name)` has the rows of them all.
        """
        flags |= dict(cap=cap, name=name, exclude=exclude, require=require, matter=matter, only_new=only_new)
        flags |= dict(id_column=id_column, text_column=text_column, family_column=family_column)
        with self._call() as call:
            return self._start(call, "submit", call.path_of_documents(documents, flags), flags | self._function(call, model, task, params))

    def plan(self, documents: object, *, model: FilePath | None = None, task: Task | None = None, params: Params = None, **flags: Flag) -> Report:
        """What a submit would need. It raises Held if the fleet is too small."""
        with self._call() as call:
            return call.report("plan", [call.path_of_documents(documents, flags)], flags | self._function(call, model, task, params))

    def run_locally(self, documents: object, *, model: FilePath | None = None, task: Task | None = None, params: Params = None, **flags: Flag) -> pa.Table:
        """`capline try`: the rows that a job would give, with no cluster."""
        with self._call() as call:
            return call.table("try", [call.path_of_documents(documents, flags)], flags | self._function(call, model, task, params))

    def validate(
        self, documents: object, truth: Names, *, model: FilePath | None = None, task: Task | None = None, params: Params = None, **flags: Flag
    ) -> Report:  # fmt: skip
        """`capline try --truth`: recall, precision and elusion against the documents' column of right answers. sample=200 runs only so many."""
        with self._call() as call:
            flags |= {"truth": truth, "summary": True}
            return call.report("try", [call.path_of_documents(documents, flags)], flags | self._function(call, model, task, params))

    def job(self, name: str) -> Job:
        """Opens a job by its name, its ID or the start of that."""
        if "batches" in (status := self._report("status", [name])):
            raise BadInput(f"{name} is a matter: open it with capline.matter({name!r})")
        return self._job_of(status)

    def matter(self, name: str) -> Matter:
        """Opens the batches that were submitted under a name, from any profile."""
        matter = Matter(name, self)
        matter.status()
        return matter

    def jobs(self) -> list[Job]:
        """All of the customer's, oldest first."""
        return [self._job_of(status) for status in self._report("jobs", [])["jobs"] or ()]

    def results(self, *jobs: _Rows | str, input: object = None, **flags: Flag) -> pa.Table:
        """One table for several jobs, such as batches. with_="run" adds the job that made each row, and carry= columns of input, a table or a path."""
        with self._call() as call:
            return call.table("results", _ids(jobs), flags | _input(call, input, flags))

    def audit(self, *jobs: _Rows | str, **flags: Flag) -> Audit:
        """One audit for several jobs: the most that an owner could read of them all."""
        return Audit(self._report("audit", _ids(jobs), **flags))

    def converted(
        self, source: FilePath, *, task: Task | None = None, max_tokens: int | None = None, prefix: str | None = None, bits: int | None = None
    ) -> Path:
        """The file for model=, from a Hugging Face name or folder. It is kept in the user's cache."""
        return _models.converted(os.path.expanduser(source), find(self.program), task, max_tokens, prefix, bits)

    def _call(self) -> Call:
        given = {"CAPLINE_HOME": self.home, "CAPLINE_TOKEN": self.token}  # Other users can read a command line.
        environment = dict(os.environ) | {name: os.path.expanduser(value) for name, value in given.items() if value is not None}
        return Call(find(self.program), environment, self.progress)

    def _report(self, command: str, arguments: list[str], /, **flags: Flag) -> Report:
        with self._call() as call:
            return call.report(command, arguments, flags)

    def _function(self, call: Call, model: FilePath | None, task: Task | None, params: Params) -> dict[str, Flag]:
        if isinstance(model, str):
            model = os.path.expanduser(model)
        if model is not None and not _models.is_converted(model):
            model = self.converted(model, task=task)
        elif model is None and task is not None:
            raise BadInput("task= says what to convert a model for, so it needs model=")
        elif model is not None and task is not None:
            _models.check_task(model, task)
        if isinstance(params, Mapping | type):
            params = call.path_of_bytes(_params.encode(params))
        return {"model": model, "params": params}

    def _start(self, call: Call, command: str, argument: str, flags: Mapping[str, Flag]) -> Job:
        try:
            return self._job_of(call.report(command, [argument], flags))
        except Error as error:
            error.job = self._job_of(error.report) if error.report else None
            raise

    def _job_of(self, status: Mapping[str, str]) -> Job:
        return Job(status["id"], status.get("name", ""), self)


def _input(call: Call, table: object, flags: Mapping[str, Flag]) -> dict[str, Flag]:
    return {"input": None if table is None else call.path_of_documents(table, flags)}


def _ids(jobs: Iterable[_Rows | str]) -> list[str]:
    return [job if isinstance(job, str) else job._argument for job in jobs]


class _Rows:
    """What a job and a matter both do."""

    client: Client

    @property
    def _argument(self) -> str:
        raise NotImplementedError

    def status(self) -> Status:
        return Status(self.client._report("status", [self._argument]))

    def wait(self, timeout: SupportsFloat | timedelta | None = None) -> Self:
        """Follows the job until it ends, for at most so many seconds. It raises unless every document has a sound result."""
        if isinstance(timeout, SupportsFloat):
            timeout = timedelta(seconds=float(timeout))
        if timeout is not None and timeout <= timedelta(0):  # The command takes no such limit.
            if (status := self.status()).state not in ("finished", "cancelled"):
                error = TimeLimit(f"the job is {status.state}, and has not ended")
                error.report = status
                raise error
            timeout = None
        self.client._report("status", [self._argument], follow=True if timeout is None else timeout)
        return self

    def results(self, *, partial: bool = False, input: object = None, **flags: Flag) -> pa.Table:
        """A row for each document: id, label, problem and the function's fields. partial takes what a job has so far."""
        return self.client.results(self, partial=partial, input=input, **flags)

    def validate(self, truth: Names, input: object = None, **flags: Flag) -> Report:
        """Recall, precision and elusion against a column of right answers. input is a table or a path that has it and the IDs."""
        with self.client._call() as call:
            flags |= {"truth": truth, "summary": True}
            return call.report("results", [self._argument], flags | _input(call, input, flags))

    def save(self, path: FilePath, *, input: object = None, **flags: Flag) -> Report:
        """Writes the rows to a file or an s3:// URL, in the format that its name says, and returns their summary. They need not fit in memory."""
        with self.client._call() as call:
            return call.report("results", [self._argument], flags | {"output": os.path.expanduser(path)} | _input(call, input, flags))

    def audit(self, **flags: Flag) -> Audit:
        """Verifies the cap from the signed record."""
        return self.client.audit(self, **flags)


@dataclass(frozen=True)
class Job(_Rows):
    """A job on the cluster. It goes on without this object, and `capline.job(name)` opens it again."""

    id: str
    name: str = field(default="", compare=False)
    client: Client = field(default=Client(), compare=False, repr=False)

    @property
    def _argument(self) -> str:
        return self.id

    def rerun(self, *, model: FilePath | None = None, task: Task | None = None, params: Params = None, failed: bool = False, **flags: Flag) -> Job:
        """Runs the documents again, under the same cap. failed runs only those that lack a sound result."""
        if flags.get("dry_run"):
            raise BadInput("a dry run makes no job: use `capline rerun --dry-run`")
        with self.client._call() as call:
            return self.client._start(call, "rerun", self.id, flags | {"failed": failed} | self.client._function(call, model, task, params))

    def finish(self, documents: object, *, model: FilePath | None = None, task: Task | None = None, params: Params = None, **flags: Flag) -> pa.Table:
        """Runs on this machine what the job lacks, and returns all rows. It takes the documents that were submitted."""
        with self.client._call() as call:
            return call.table("finish", [self.id, call.path_of_documents(documents, flags)], flags | self.client._function(call, model, task, params))

    def resume(self, **flags: Flag) -> None:
        """Lets a held job go on."""
        self.client._report("resume", [self.id], **flags)

    def cancel(self) -> None:
        """Stops the job, and keeps its results so far."""
        self.client._report("cancel", [self.id])

    def delete(self, *, with_reruns: bool = False) -> None:
        """Removes the job's documents, results and secret for good. Its documents stay known as sent."""
        self.client._report("delete", [self.id], yes=True, with_reruns=with_reruns)


@dataclass(frozen=True)
class Matter(_Rows):
    """The batches that were submitted with one matter=, now and later. Each call covers them all."""

    name: str
    client: Client = field(default=Client(), compare=False, repr=False)

    @property
    def _argument(self) -> str:
        return f"matter:{self.name}"

    def jobs(self) -> list[Job]:
        """The latest run of each batch, oldest first."""
        return [self.client._job_of(batch) for batch in self.status()["batches"]]

    def rerun(self, *, model: FilePath | None = None, task: Task | None = None, params: Params = None, failed: bool = False, **flags: Flag) -> Self:
        """Runs every batch again, each under its own cap. The matter's rows are then those of the new runs."""
        with self.client._call() as call:
            call.report("rerun", [self._argument], flags | {"failed": failed} | self.client._function(call, model, task, params))
        return self
