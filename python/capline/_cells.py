"""A column's values go into Parquet as they are, or in a form that the program refuses if it uses the column."""

from __future__ import annotations

import datetime
import numbers
import uuid
from collections.abc import Iterator
from contextlib import suppress
from typing import Any

import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq

# str() gives all of such a value. Of others it may give an excerpt, or an address.
SPELT = (str, bytes, numbers.Number, datetime.date, datetime.time, uuid.UUID)
CONVERSION_ERRORS = (pa.ArrowException, ArithmeticError, TypeError, ValueError)


def as_array(column: Any) -> Any:
    """Arrow's guesses are trusted only for a column of one type. Otherwise it takes numbers for times, and cuts NumPy's strings at a NUL."""
    if isinstance(column, pa.Array | pa.ChunkedArray) or hasattr(column, "to_arrow") or has_one_type(column):
        with suppress(*CONVERSION_ERRORS):
            return writable(column)
    return from_cells(column.to_pylist() if isinstance(column, pa.Array | pa.ChunkedArray) else list(column))


def has_one_type(column: Any) -> bool:
    dtype = getattr(column, "dtype", None)
    return isinstance(dtype, pd.StringDtype | pd.ArrowDtype) or getattr(dtype, "kind", "O") in "biufmM"


def writable(column: Any, kind: Any = None) -> Any:
    # Polars' stream has views of strings, which not every pyarrow writes.
    array = column.to_arrow() if hasattr(column, "to_arrow") else column
    if not isinstance(array, pa.Array | pa.ChunkedArray):
        array = pa.array(array, kind, from_pandas=True)
    pq.write_table(pa.table({"sample": array[:1]}), pa.BufferOutputStream())
    return array


def from_cells(given: list[Any]) -> Any:
    cells = [None if is_missing(cell) else cell for cell in given]
    kinds = {type(cell) for cell in cells if cell is not None}
    if kinds and all(issubclass(kind, dict) for kind in kinds) and (keys := {key: None for cell in cells for key in cell or ()}):
        members = [from_cells([cell.get(key) if cell else None for cell in cells]) for key in keys]
        return pa.StructArray.from_arrays(members, [heading(key) for key in keys], mask=pa.array([cell is None for cell in cells]))
    if kinds and bool not in kinds and all(issubclass(kind, numbers.Integral) for kind in kinds):
        for kind in [pa.int64(), pa.uint64()]:
            with suppress(*CONVERSION_ERRORS):
                return writable([cell if cell is None else int(cell) for cell in cells], kind)
    elif all(issubclass(kind, str) for kind in kinds):
        with suppress(UnicodeError):
            return writable([cell if cell is None else str.__str__(cell) for cell in cells], pa.large_string())
    elif len(kinds) == 1 or kinds == {int, float}:
        with suppress(*CONVERSION_ERRORS):
            return writable(cells)
    if all(issubclass(kind, SPELT) for kind in kinds):  # The program reads bytes as text if they are UTF-8, which half a surrogate pair is not.
        return pa.array([cell if cell is None or isinstance(cell, bytes) else str(cell).encode(errors="surrogatepass") for cell in cells], pa.large_binary())
    # It has no text for bytes of a fixed width.
    return pa.array([None if cell is None or isinstance(cell, SPELT) else b"?" for cell in cells], pa.binary(1))


def heading(name: object) -> str:
    return str(name).encode(errors="replace").decode()


def is_missing(cell: object) -> bool:
    with suppress(ArithmeticError):  # A signalling NaN does not even compare.
        return not isinstance(cell, str) and pd.api.types.is_scalar(cell) and bool(pd.isna(cell))
    return True


def retyped(fields: Any, prefix: str = "") -> Iterator[str]:
    """The columns and members that would not join to themselves as IDs, which come back as strings or integers."""
    for name, array in fields:
        kind = array.type.value_type if pa.types.is_dictionary(array.type) else array.type
        if pa.types.is_struct(kind):
            yield from retyped(zip([member.name for member in kind], array.flatten(), strict=True), f"{prefix}{name}.")
        elif pa.types.is_floating(kind) or pa.types.is_decimal(kind):
            try:
                array.cast(pa.int64())  # Whole numbers come back as integers, which equal them.
            except pa.ArrowException:
                yield prefix + name
        elif not (pa.types.is_integer(kind) or kind in [pa.string(), pa.large_string(), pa.string_view(), pa.null()]):
            yield prefix + name
