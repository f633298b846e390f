"""Dataframes go to the program as Parquet, and rows come back so. No library is imported before it is needed."""

from __future__ import annotations

import json
import sys
from collections.abc import Mapping, Sized
from typing import IO, TYPE_CHECKING, Any

from ._errors import BadInput, WrongType

if TYPE_CHECKING:
    import pyarrow as pa


def write_frame(frame: object, file: IO[bytes], named: frozenset[str] = frozenset()) -> None:
    import pyarrow as pa
    import pyarrow.parquet as pq

    from ._cells import as_array, heading, retyped, within

    columns = [(heading(name), as_array(column, within(name, named))) for name, column in columns_of(frame)]
    note = {"capline.retyped": json.dumps(list(retyped(columns)))}  # Only the program knows which column is the ID.
    table = pa.Table.from_arrays([array for _, array in columns], names=[name for name, _ in columns], metadata=note)
    # Arrow ends a page only after a batch, and a page holds 2 GiB. Eight of the largest documents are a quarter of that.
    pq.write_table(table, file, compression="none", use_dictionary=False, write_statistics=False, write_batch_size=8)


def read_table(file: IO[bytes]) -> pa.Table:
    import pyarrow.parquet as pq

    return pq.ParquetFile(file).read()


def class_of(module: str, name: str) -> Any:
    """Nothing is of a class whose library has not been imported."""
    return getattr(sys.modules.get(module), name, ())


def is_a(frame: object, module: str, name: str) -> bool:
    return isinstance(frame, class_of(module, name))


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
        check_indexes(frame)
        return list(frame.items())
    if is_a(frame, "polars", "DataFrame") or is_a(frame, "polars", "LazyFrame"):
        return [(column.name, column) for column in frame.lazy().collect()]
    if hasattr(frame, "__arrow_c_stream__"):
        try:
            table = pa.table(frame)
        except pa.ArrowInvalid as problem:  # A single column has a stream too.
            raise WrongType(f"this {type(frame).__name__} cannot be read as a table with an ID and a text: {problem}") from problem
        return list(zip(table.column_names, table.columns, strict=True))
    raise WrongType(f"documents are a path, a dict of columns, or a pandas, Polars or Arrow table with an ID and a text, not {type(frame).__name__}")


def check_indexes(columns: Mapping[Any, Any]) -> None:
    """pandas pairs Series by their indexes, and Arrow by their places, so either could be meant."""
    series = [(name, column.index) for name, column in columns.items() if is_a(column, "pandas", "Series")]
    for name, index in series[1:]:
        if not index.equals(series[0][1]):
            raise BadInput(
                f'the Series "{series[0][0]}" and "{name}" have different indexes: pass pandas.DataFrame(columns) to pair them by index, or lists to pair them by position'
            )
