"""A column's values go into Parquet as they are, or in a form that the program refuses if it uses the column."""

from __future__ import annotations

import datetime
import numbers
import uuid
from collections.abc import Iterator
from contextlib import suppress
from itertools import accumulate
from typing import Any

import numpy as np
import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq

# str() gives all of such a value. Of others it may give an excerpt, or an address.
SPELT = (str, bytes, numbers.Number, datetime.date, datetime.time, uuid.UUID)
LISTS = (list, tuple, set, np.ndarray)
NESTED = (dict, *LISTS)
# A value may hold itself.
DEEPEST = 8
CONVERSION_ERRORS = (pa.ArrowException, ArithmeticError, TypeError, ValueError)


def as_array(column: Any) -> Any:
    """Arrow's guesses are trusted only for a column of one type. Otherwise it takes numbers for times, and cuts NumPy's strings at a NUL."""
    if isinstance(column, pa.Array | pa.ChunkedArray) or hasattr(column, "to_arrow") or has_one_type(column):
        with suppress(*CONVERSION_ERRORS):
            return writable(column)
    with suppress(*CONVERSION_ERRORS):
        return from_cells(column.to_pylist() if isinstance(column, pa.Array | pa.ChunkedArray) else list(column))
    return unspelt([True] * len(column))


def has_one_type(column: Any) -> bool:
    dtype = getattr(column, "dtype", None)
    return isinstance(dtype, pd.StringDtype | pd.ArrowDtype) or getattr(dtype, "kind", "O") in "biufmM"


def writable(column: Any, kind: Any = None) -> Any:
    # Polars' stream has views of strings, which not every pyarrow writes.
    array = column.to_arrow() if hasattr(column, "to_arrow") else column
    if not isinstance(array, pa.Array | pa.ChunkedArray):
        array = pa.array(array, kind, from_pandas=True)
    if array.type not in [pa.string(), pa.large_string()]:  # In other types, any one value may be out of Parquet's range.
        pq.write_table(pa.table({"trial": array}), pa.MockOutputStream(), compression="none", use_dictionary=False)
    return array


def from_cells(given: list[Any], depth: int = 0) -> Any:
    cells = [None if is_missing(cell) else cell for cell in given]
    kinds = {type(cell) for cell in cells if cell is not None}
    if depth == DEEPEST:
        return unspelt([cell is not None for cell in cells])
    if any(issubclass(kind, NESTED) for kind in kinds):  # fillna("") leaves empty strings among lists, which may name attachments.
        cells = [None if isinstance(cell, str) and not cell else cell for cell in cells]
        kinds = {type(cell) for cell in cells if cell is not None}
    if any(issubclass(kind, LISTS) for kind in kinds) and kinds != {np.ndarray}:
        return from_lists(cells, depth)
    if kinds and all(issubclass(kind, dict) for kind in kinds) and (keys := {key: None for cell in cells for key in cell or ()}):
        members = [from_cells([cell.get(key) if cell else None for cell in cells], depth + 1) for key in keys]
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
    return unspelt([not (cell is None or isinstance(cell, SPELT)) for cell in cells])


def from_lists(cells: list[Any], depth: int) -> Any:
    """A lone value among lists is a list of one."""
    lists = [[] if cell is None else list(cell) if isinstance(cell, LISTS) else [cell] for cell in cells]
    items = from_cells([item for some in lists for item in some], depth + 1)
    ends = pa.array(list(accumulate(map(len, lists), initial=0)), pa.int64())
    return pa.LargeListArray.from_arrays(ends, items, mask=pa.array([cell is None for cell in cells]))


def unspelt(is_filled: list[bool]) -> Any:
    """The program has no text for bytes of a fixed width."""
    return pa.array([b"?" if filled else None for filled in is_filled], pa.binary(1))


def heading(name: object) -> str:
    return str(name).encode(errors="replace").decode()


def is_missing(cell: object) -> bool:
    if isinstance(cell, float):  # An embedding has many.
        return cell != cell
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
