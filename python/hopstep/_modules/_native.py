"""State that native code keeps to itself, where a walk over references cannot see it."""

import _random
import contextlib
import functools
import io
import operator
import pickle
import re
import weakref
import zlib
from collections.abc import Callable
from typing import Any

_HASHES = {"_blake2", "_hashlib", "_sha3", "hmac"}
_HAS_GC = 1 << 14
# Their objects have buffers, or never change.
_SEEN_OTHERWISE = {"numpy", "pandas", "pyarrow"}


def _contents(file: io.StringIO | io.BytesIO) -> object:
    return None if file.closed else (file.getvalue(), file.tell())


def _activity(connection: Any) -> object:
    # It may be closed.
    with contextlib.suppress(connection.Error):
        return connection.total_changes, connection.in_transaction, connection.isolation_level
    return None


def check_of_hash(value: Any) -> int | None:
    """`None` unless it is one of `hashlib`'s or `hmac`'s, with a digest of a fixed size."""
    if type(value).__module__ in _HASHES and getattr(value, "digest_size", None):
        return zlib.crc32(value.digest()) & 0xFFFFFF
    return None


def _pickled(value: object) -> object:
    with contextlib.suppress(Exception):
        return pickle.dumps(value, 5)
    return None


# By id: a weak reference to each of polars' objects, a clone, and how often that was replaced.
_clones: dict[int, tuple[object, Any, int]] = {}


def _edition(value: Any) -> int:
    """A clone shares its memory, and is compared in a twentieth of the time that a pickle takes."""
    key, now = id(value), value.clone() if hasattr(value, "schema") else value.to_frame()
    _, before, number = _clones.get(key, (None, None, 0))
    if before is None or now.schema != before.schema or not all(map(_are_equal, now, before)):
        number += 1
        _clones[key] = weakref.ref(value, functools.partial(_clones.pop, key)), now, number
    return number


def _are_equal(column: Any, other: Any) -> bool:
    if column.dtype.is_object():
        return [*map(id, column)] == [*map(id, other)]
    return bool(column.equals(other))


_READERS: dict[tuple[str, str], Callable[[Any], object]] = {
    ("_random", "Random"): _random.Random.getstate,
    ("numpy.random.bit_generator", "BitGenerator"): lambda bits: pickle.dumps(bits.state),
    # Its flags only say what has happened.
    ("decimal", "Context"): lambda it: re.sub(r"flags=\[.*?\]", "", repr(it)),
    ("itertools", "count"): repr,
    ("builtins", "generator"): lambda it: it.gi_suspended,
    **{("builtins", f"{it}_iterator"): operator.length_hint for it in ("list", "range", "tuple")},
    ("sqlite3", "Connection"): _activity,
    ("polars.dataframe.frame", "DataFrame"): _edition,
    ("polars.series.series", "Series"): _edition,
    # That `Series` holds it.
    ("builtins", "PySeries"): type,
    ("_io", "StringIO"): _contents,
    ("_io", "BytesIO"): _contents,
}


def reader(kind: type) -> Callable[[Any], object] | None:
    """A function that gives the hidden state of such an object, as a value with a hash."""
    if kind.__module__ in _HASHES:
        return check_of_hash
    names = ((base.__module__, base.__name__) for base in kind.__mro__)
    known = next((_READERS[name] for name in names if name in _READERS), None)
    return known or (_pickled if any(map(_shows_only_by_pickle, kind.__mro__)) else None)


def _shows_only_by_pickle(kind: type) -> bool:
    """Whether it is a native class that can change, and tells the collector nothing."""
    is_closed = not kind.__flags__ & _HAS_GC and kind.__basicsize__ > object.__basicsize__
    return (
        is_closed
        and kind.__module__.partition(".")[0] not in _SEEN_OTHERWISE
        and not vars(kind).get("__hash__")
        and not vars(kind).keys().isdisjoint(("__getstate__", "__reduce__", "__reduce_ex__"))
    )
