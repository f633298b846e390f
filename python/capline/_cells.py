"""A column's values go into Parquet as they are, or in a form that the program refuses if it uses the column."""

from __future__ import annotations

import datetime
import numbers
import uuid
from collections import Counter, deque
from collections.abc import Iterator, Mapping, Set, ValuesView
from contextlib import suppress
from enum import Enum
from itertools import accumulate, chain
from pathlib import PurePath
from types import NoneType
from typing import Any

import numpy as np
import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq

from ._frames import class_of

# str() gives all of such a value. Of others it may give an excerpt, or an address.
SPELT = (str, bytes, numbers.Number, datetime.date, datetime.time, uuid.UUID, PurePath, Enum)
LISTS = (list, tuple, Set, deque, ValuesView, np.ndarray, pd.api.extensions.ExtensionArray, pd.Series, pd.Index, pa.Array, pa.ChunkedArray)
# Values may hold each other, so they are unfolded only so deep, and each in only so many lists.
DEEPEST = 8
MOST_COPIES = 4
# Dicts with more keys than this among them, such as counts of words, have a column only for a key that one row in so many has, or that a flag names.
MOST_MEMBERS = 256
RAREST_MEMBER = 20
CONVERSION_ERRORS = (pa.ArrowException, ArithmeticError, TypeError, ValueError)


def as_array(column: Any, named: frozenset[str] = frozenset()) -> Any:
    """Arrow's guesses are trusted only for a column of one type. Otherwise it takes numbers for times, and cuts NumPy's strings at a NUL."""
    if isinstance(column, pa.Array | pa.ChunkedArray) or hasattr(column, "to_arrow") or has_one_type(column):
        with suppress(*CONVERSION_ERRORS):
            return writable(column)
    with suppress(*CONVERSION_ERRORS):
        return from_cells(items_of(column), named=named)
    return unspelt([True] * len(column))


def has_one_type(column: Any) -> bool:
    dtype = getattr(column, "dtype", None)
    return isinstance(dtype, pd.StringDtype | pd.ArrowDtype) or getattr(dtype, "kind", "O") in "biufmM"


def writable(column: Any, kind: Any = None) -> Any:
    # Polars' stream has views of strings, which not every pyarrow writes.
    array = column.to_arrow() if hasattr(column, "to_arrow") else column
    if not isinstance(array, pa.Array | pa.ChunkedArray):
        array = pa.array(array, kind, from_pandas=True)
    if not is_always_written(array.type):
        pq.write_table(pa.table({"trial": array}), pa.MockOutputStream(), compression="none", use_dictionary=False)
    return array


def is_always_written(kind: Any) -> bool:
    """In other types, any one value may be out of Parquet's range."""
    if pa.types.is_list(kind) or pa.types.is_large_list(kind):
        return is_always_written(kind.value_type)
    if pa.types.is_struct(kind):
        return len(kind) > 0 and all(is_always_written(member.type) for member in kind)
    return pa.types.is_integer(kind) or kind in [pa.string(), pa.large_string(), pa.binary(), pa.large_binary(), pa.bool_(), pa.float32(), pa.float64()]


def is_list(kind: type) -> bool:
    return issubclass(kind, (*LISTS, class_of("polars", "Series")))


def is_nested(kind: type) -> bool:
    return issubclass(kind, Mapping) or is_list(kind)


def kinds_of(cells: Any) -> set[type]:
    return set(map(type, cells)) - {NoneType}


def from_cells(cells: list[Any], depth: int = 0, above: frozenset[int] = frozenset(), named: frozenset[str] = frozenset()) -> Any:
    """above has the identities of the values within which these cells lie, and named the members of theirs that flags name."""
    kinds = kinds_of(cells)
    if kinds not in ({str}, {int}, {float}):  # Arrow knows what is missing among those.
        cells = [None if is_missing(cell) else cell for cell in cells]
    has_nested = any(map(is_nested, kinds))
    if str in kinds and (has_nested or float in kinds):  # fillna("") leaves empty strings in the gaps.
        cells = [None if isinstance(cell, str) and not cell else cell for cell in cells]
    return from_nested(cells, depth, above, named) if has_nested else from_scalars(cells)


def from_nested(cells: list[Any], depth: int, above: frozenset[int], named: frozenset[str]) -> Any:
    kinds, filled = kinds_of(cells), [cell for cell in cells if cell is not None]
    if depth == DEEPEST or (kinds == {np.ndarray} and all(cell.ndim != 1 for cell in filled)):
        return unspelt([cell is not None for cell in cells])
    if kinds == {np.ndarray} and len({cell.dtype for cell in filled}) == 1 and has_one_type(filled[0]):
        with suppress(*CONVERSION_ERRORS):
            return writable(cells)
    nested = set(filter(is_nested, kinds))
    if all(issubclass(kind, tuple) for kind in nested) and are_keys([cell for cell in filled if isinstance(cell, tuple)]):
        return from_scalars([spelt_key(cell) if isinstance(cell, tuple) else cell for cell in cells])
    here = {id(cell) for cell in filled if type(cell) in nested and not isinstance(cell, tuple)}  # Python shares equal tuples.
    depth = depth + 1 if above.isdisjoint(here) else DEEPEST
    if all(issubclass(kind, Mapping) for kind in kinds):
        return from_dicts(cells, depth, above | here, named)
    return from_lists(cells, depth, above | here)


def are_keys(tuples: list[tuple[Any, ...]]) -> bool:
    """A tuple of unlike values, such as a mailbox and a number, is one key. Others are lists."""
    kinds = kinds_of(item for item in chain.from_iterable(tuples) if not is_missing(item))
    return all(issubclass(kind, SPELT) for kind in kinds) and not any(all(issubclass(kind, like) for kind in kinds) for like in SPELT)


def spelt_key(key: tuple[Any, ...]) -> object:
    """Equal keys get one text, though their numbers differ in type. One with a gap gets none, since it may or may not stand for no key."""
    filled = [item for item in key if not is_missing(item) and not (isinstance(item, str) and not item.strip())]
    if not filled:
        return None
    if len(filled) < len(key) or not all(map(has_text, key)):
        return key
    return repr(tuple(whole(item.item() if isinstance(item, np.generic) else item) for item in key))


def from_scalars(cells: list[Any]) -> Any:
    kinds = kinds_of(cells)
    if kinds and bool not in kinds and all(issubclass(kind, numbers.Integral) for kind in kinds):
        for kind in [pa.int64(), pa.uint64()]:
            with suppress(*CONVERSION_ERRORS):
                return writable(cells if kinds == {int} else [cell if cell is None else int(cell) for cell in cells], kind)
    elif all(issubclass(kind, str) for kind in kinds):
        with suppress(UnicodeError):
            return writable(cells if kinds == {str} else [cell if cell is None else str.__str__(cell) for cell in cells], pa.large_string())
    elif len(kinds) == 1 or kinds == {int, float}:
        with suppress(*CONVERSION_ERRORS):
            return writable(cells)
    lacks_text = [cell is not None and not has_text(cell) for cell in cells]
    return unspelt(lacks_text) if any(lacks_text) else pa.array([cell if cell is None else bytes_of(cell) for cell in cells], pa.large_binary())


def has_text(cell: object) -> bool:
    """A large float may have lost digits."""
    if isinstance(cell, float | np.floating):
        return bool(np.isinf(cell) or abs(np.spacing(cell)) <= 1)
    return isinstance(cell, SPELT)


def whole(cell: Any) -> Any:
    return int(cell) if isinstance(cell, float | np.floating) and cell.is_integer() else cell


def bytes_of(cell: object) -> bytes:
    """The program reads bytes as text if they are UTF-8, which half a surrogate pair is not."""
    return cell if isinstance(cell, bytes) else str(whole(cell)).encode(errors="surrogatepass")


def from_dicts(cells: list[Any], depth: int, above: frozenset[int], named: frozenset[str]) -> Any:
    uses = Counter(key for cell in cells for key in cell or ())
    keys = [key for key in uses if len(uses) <= MOST_MEMBERS or uses[key] * RAREST_MEMBER >= len(cells) or heading(key) in named or within(key, named)]
    names = [heading(key) for key in keys]
    members = [from_cells([cell.get(key) if cell else None for cell in cells], depth, above, within(key, named)) for key in keys]
    if rare := uses.keys() - keys:
        entries = [[(key, value) for key, value in (cell or {}).items() if key in rare] for cell in cells]
        ends = pa.array(list(accumulate(map(len, entries), initial=0)), pa.int32())
        values = from_cells([value for some in entries for _, value in some], depth, above)
        names.append("rare keys")
        members.append(pa.MapArray.from_arrays(ends, pa.array([heading(key) for some in entries for key, _ in some]), values))
    if not members:
        return pa.nulls(len(cells))
    return pa.StructArray.from_arrays(members, names, mask=pa.array([cell is None for cell in cells]))


def within(key: object, named: frozenset[str]) -> frozenset[str]:
    """The rest of each dotted name that leads through a key."""
    prefix = heading(key) + "."
    return frozenset(name.removeprefix(prefix) for name in named if name.startswith(prefix))


def from_lists(cells: list[Any], depth: int, above: frozenset[int]) -> Any:
    """A lone value among lists is a list of one."""
    listed = set(filter(is_list, kinds_of(cells)))
    lists = [[] if cell is None else items_of(cell) if type(cell) in listed else [cell] for cell in cells]
    if nested := set(filter(is_nested, kinds_of(chain.from_iterable(lists)))):
        copies: Counter[int] = Counter()

        def is_wanted(item: object) -> bool:
            """No flag can name what is in a list, which is only searched for documents' IDs."""
            copies[id(item)] += 1
            return copies[id(item)] <= MOST_COPIES

        lists = [[item for item in some if type(item) not in nested or is_wanted(item)] for some in lists]
        if str in kinds_of(chain.from_iterable(lists)):  # No type holds both strings and structs, and the program looks only at a struct's strings.
            lists = [[text for item in some for text in (strings_of(item) if isinstance(item, Mapping) else [item])] for some in lists]
    items = from_cells(list(chain.from_iterable(lists)), depth, above)
    ends = pa.array(list(accumulate(map(len, lists), initial=0)), pa.int64())
    return pa.LargeListArray.from_arrays(ends, items, mask=pa.array([cell is None for cell in cells]))


def strings_of(struct: Mapping[Any, Any]) -> list[str]:
    return [value for value in struct.values() if isinstance(value, str)]


def items_of(some: Any) -> Any:
    return some if isinstance(some, list) else some.to_pylist() if isinstance(some, pa.Array | pa.ChunkedArray) else list(some)


def unspelt(is_filled: list[bool]) -> Any:
    """The program has no text for bytes of a fixed width."""
    return pa.array([b"?" if filled else None for filled in is_filled], pa.binary(1))


def heading(name: object) -> str:
    return str(name).encode(errors="replace").decode()


def is_missing(cell: object) -> bool:
    if cell is None:
        return True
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
