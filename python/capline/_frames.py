"""Dataframes go to the program as Parquet, and rows come back so. No library is imported before it is needed."""

from __future__ import annotations

import sys
from collections.abc import Mapping, Sized
from typing import IO, TYPE_CHECKING, Any

from ._errors import BadInput, WrongType

if TYPE_CHECKING:
    import pyarrow as pa


def write_frame(frame: object, file: IO[bytes]) -> None:
    import pyarrow.parquet as pq

    pq.write_table(as_table(frame), file, compression="none", use_dictionary=False, write_statistics=False)


def read_table(file: IO[bytes]) -> pa.Table:
    import pyarrow.parquet as pq

    return pq.ParquetFile(file).read()


def is_a(frame: object, module: str, name: str) -> bool:
    return isinstance(frame, getattr(sys.modules.get(module), name, ()))


def as_table(frame: Any) -> pa.Table:
    import pyarrow as pa

    columns = columns_of(frame)
    return pa.Table.from_arrays([as_array(column) for _, column in columns], names=[str(name) for name, _ in columns])


def columns_of(frame: Any) -> list[tuple[object, Any]]:
    import pyarrow as pa

    if is_a(frame, "pandas", "DataFrame"):  # An index with a name is a column, since it is often the ID.
        indexes = [name for name in frame.index.names if name is not None and name not in frame.columns]
        return [*((name, frame.index.get_level_values(name)) for name in indexes), *frame.items()]
    if isinstance(frame, Mapping):
        for name, column in frame.items():
            # Arrow would take its keys, its letters or any order for the rows.
            if isinstance(column, Mapping | set | frozenset | str | bytes) or not isinstance(column, Sized):
                raise WrongType(f'column "{name}" is a {type(column).__name__}: give each as a list, as to_dict("list") does, or pass the frame itself')
        lengths = {name: len(column) for name, column in frame.items()}
        if len(set(lengths.values())) > 1:
            raise BadInput(f"the columns differ in length: {lengths}")
        return list(frame.items())
    if is_a(frame, "polars", "DataFrame") or is_a(frame, "polars", "LazyFrame"):
        frame = frame.lazy().collect().to_arrow()  # Its stream has views of strings, which not every pyarrow writes.
    if hasattr(frame, "__arrow_c_stream__"):
        try:
            table = pa.table(frame)
        except pa.ArrowInvalid as problem:  # A single column has a stream too.
            raise WrongType(f"this {type(frame).__name__} cannot be read as a table with an ID and a text: {problem}") from problem
        return list(zip(table.column_names, table.columns, strict=True))
    raise WrongType(f"documents are a path, a dict of columns, or a pandas, Polars or Arrow table with an ID and a text, not {type(frame).__name__}")


def as_array(column: Any) -> Any:
    """A column that Parquet cannot hold, such as one of mixed objects or of intervals, goes as text."""
    import pyarrow as pa
    import pyarrow.parquet as pq

    try:
        array = column if isinstance(column, pa.Array | pa.ChunkedArray) else pa.array(column, from_pandas=True)
        pq.write_table(pa.table({"sample": array[:1]}), pa.BufferOutputStream())
        return array
    except (pa.ArrowException, OverflowError):
        import pandas as pd

        return pa.array(pd.Series(column, dtype=object).astype("string"), from_pandas=True)
