"""Turns what callers pass into float32 arrays and JSON text."""

import json
from collections.abc import Iterable, Mapping
from itertools import islice
from typing import Any

import numpy as np
from numpy.typing import ArrayLike, NDArray

from .errors import InvalidError


def as_matrix(vectors: ArrayLike) -> NDArray[np.float32]:
    """Contiguous rows of float32. A single vector counts as one row."""
    rows: Any = vectors
    try:
        array = np.asarray(whole := np.asanyarray(vectors))
        if array.dtype == object:  # such as a pandas column of arrays
            array = np.asarray(rows := array.tolist())
    except ValueError as error:
        raise InvalidError(f"the vectors must all have one length: {error}") from None
    if _is_masked(whole) or (array.ndim == 2 and _has_masked_row(rows)):
        raise InvalidError("a vector has masked values: fill them in first")
    if array.dtype.kind not in "fiu":
        raise InvalidError(f"a vector must hold real numbers, not {array.dtype}")
    if array.ndim == 1:
        array = array.reshape(min(1, array.size), array.size)
    if array.ndim != 2:
        raise InvalidError(f"the shape is {array.shape}, but must be (dim,) or (rows, dim)")
    # What overflows becomes infinite, and is then refused with its row's number.
    with np.errstate(over="ignore"):
        return np.require(array, np.float32, ["C", "A"])


def _is_masked(values: object) -> bool:
    return isinstance(values, np.ma.MaskedArray) and bool(values.mask.any())


def _has_masked_row(rows: Iterable[object]) -> bool:
    """NumPy drops the masks of rows as it stacks them. An array's own rows need no look."""
    try:
        return not isinstance(rows, np.ndarray) and any(map(_is_masked, rows))
    except (TypeError, NotImplementedError):  # It gives NumPy a matrix, but has no rows.
        return False


def as_vector(query: ArrayLike) -> NDArray[np.float32]:
    rows = as_matrix(query)
    if len(rows) != 1:
        raise InvalidError(f"a search takes one vector, not {len(rows)}")
    return rows.reshape(-1)


def as_column(given: Iterable[Any] | None, name: str, rows: int) -> list[Any]:
    """One item for each of `rows` vectors."""
    if given is None:
        return [None] * rows
    # These can be iterated, but give letters, column names, or an order of their own.
    if isinstance(given, str | bytes | Mapping | set | frozenset) or is_table(given):
        kind = type(given).__name__
        raise InvalidError(f"{name} must be a list with one item for each vector, not {kind}")
    items = list(islice(given, rows + 1))
    if len(items) != rows:
        raise InvalidError(f"{name} must have one item for each of the {rows} vectors")
    return items


def as_payloads(given: Iterable[Any] | None, rows: int) -> list[bytes | None]:
    """The JSON of each. Native code must not release a payload, which may have a finalizer."""
    return [
        None if payload is None else to_json(payload, f"record {row}: the payload")
        for row, payload in enumerate(as_column(given, "payloads", rows))
    ]


def as_keys(given: Iterable[Any] | None, rows: int) -> list[bytes | None]:
    """The UTF-8 of each."""
    keys = enumerate(as_column(given, "keys", rows))
    return [None if key is None else _key_bytes(key, row) for row, key in keys]


def _key_bytes(key: str, row: int) -> bytes:
    try:
        return str.encode(key)
    except (TypeError, UnicodeEncodeError):
        raise InvalidError(f"record {row}: the key {key!r} is not text") from None


def as_names(one_or_many: str | Iterable[str]) -> list[str]:
    """Ids, regions or URLs."""
    if is_table(one_or_many):
        raise InvalidError("a table would give the names of its columns: pass one column")
    return [one_or_many] if isinstance(one_or_many, str) else list(one_or_many)


def as_bytes(data: object) -> bytes:
    """A file's contents. A path or an array of pixels would be stored as what no app can show."""
    if not isinstance(data, bytes | bytearray | memoryview):
        raise InvalidError(f"a file must be given as bytes, and not as {type(data).__name__}")
    return bytes(data)


def as_regions(regions: str | Iterable[str]) -> list[str]:
    """A device's regions, of which it writes to the first."""
    if isinstance(regions, set | frozenset) and len(regions) > 1:
        raise InvalidError("the order of a device's regions matters, and a set has none")
    return as_names(regions)


def is_table(given: object) -> bool:
    # A series has an attribute for each of its labels.
    return hasattr(type(given), "columns")


def _plain(value: object) -> object:
    # As in an import, a float32 of 0.1 is 0.1. No filter would ask for 0.10000000149011612.
    if isinstance(value, np.floating):
        # A large one is a whole number, and keeps all of its digits.
        is_large = abs(float(value)) >= 2 ** (np.finfo(value.dtype).nmant + 1)
        return float(value if is_large else np.format_float_scientific(value))
    # In nanoseconds, their `item()` is a bare integer.
    if isinstance(value, np.datetime64 | np.timedelta64):
        raise TypeError(f"it holds a {type(value).__name__}: give it as text or as a number")
    if isinstance(value, np.ndarray):
        return list(value) if value.ndim else value[()]
    if isinstance(value, np.void) and value.dtype.names:
        return [value[name] for name in value.dtype.names]
    if isinstance(value, np.generic):
        return value.item()
    if isinstance(value, Mapping):
        return dict(value)
    raise TypeError(f"it holds a {type(value).__name__}")


_ENCODER = json.JSONEncoder(
    ensure_ascii=False, allow_nan=False, separators=(",", ":"), default=_plain
)


def to_json(value: object, what: str) -> bytes:
    """Compact JSON, with NumPy values as plain ones. An error calls the value `what`."""
    try:
        return _ENCODER.encode(value).encode()
    except (TypeError, ValueError, RecursionError) as error:
        raise InvalidError(f"{what} is not JSON: {error}") from None
