"""State that native code keeps to itself, where a walk over references cannot see it."""

import _random
import contextlib
import io
import operator
import pickle
import re
from collections.abc import Callable
from typing import Any


def _contents(file: io.StringIO | io.BytesIO) -> object:
    return None if file.closed else (file.getvalue(), file.tell())


def _activity(connection: Any) -> object:
    # It may be closed.
    with contextlib.suppress(connection.Error):
        return connection.total_changes, connection.in_transaction, connection.isolation_level
    return None


_READERS: dict[tuple[str, str], Callable[[Any], object]] = {
    ("_random", "Random"): _random.Random.getstate,
    ("numpy.random.bit_generator", "BitGenerator"): lambda bits: pickle.dumps(bits.state),
    # Its flags only say what has happened.
    ("decimal", "Context"): lambda it: re.sub(r"flags=\[.*?\]", "", repr(it)),
    ("itertools", "count"): repr,
    ("builtins", "generator"): lambda it: it.gi_suspended,
    **{("builtins", f"{it}_iterator"): operator.length_hint for it in ("list", "range", "tuple")},
    ("sqlite3", "Connection"): _activity,
    ("_io", "StringIO"): _contents,
    ("_io", "BytesIO"): _contents,
}


def reader(kind: type) -> Callable[[Any], object] | None:
    """A function that gives the hidden state of such an object, as a value with a hash."""
    names = ((base.__module__, base.__name__) for base in kind.__mro__)
    return next((_READERS[name] for name in names if name in _READERS), None)
