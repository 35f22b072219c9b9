"""A script's cached function with no parameters, which is how a program makes its settings.

Its value travels if the client can have changed it, and it is only data. Anything else, such as a
connection or a logger, is each worker's own, as making it sets something up.
"""

import gc
import pickle
from typing import Any

from hopstep import _caches, _core, _generators
from hopstep._core import Shape

_MOST_OBJECTS, _MOST_BYTES = 100_000, 1 << 20


def values(cached: Any) -> list[object]:
    """Its one value, or none."""
    entries = _caches._entries(cached) or {}
    code = entries.keys() == {((), ())} and cached.__wrapped__.__code__
    if not code or code.co_argcount or "getpid" in code.co_names:
        return []
    return [it for it in entries.values() if _core.shape_of(it) == Shape.RECORD and contents(it)]


def contents(value: object, most: int = _MOST_OBJECTS) -> list[object]:
    """It and all that it holds. Empty if that is too much, or more than data."""
    found, seen, room = [value], set(), _Room()
    for it in found:
        if id(it) not in seen:
            seen.add(id(it))
            shape = _core.shape_of(it)
            if shape in (Shape.RECORD, Shape.FIXED):
                found += gc.get_referents(it)
            elif shape not in (Shape.VALUE, Shape.CLASS, Shape.MEMBER) and not room.takes(it):
                return []
        if len(found) > most:
            return []
    return found


class _Room:
    left = _MOST_BYTES

    def takes(self, value: object) -> bool:
        # Its copies would all draw the same numbers.
        if issubclass(type(value), _generators.kinds()):
            return False
        try:
            pickle.dump(value, self, 5)
        except (AttributeError, RuntimeError, TypeError, ValueError, pickle.PickleError):
            return False
        return all(it.__module__ != "logging" for it in type(value).__mro__)

    def write(self, data: Any) -> None:
        self.left -= memoryview(data).nbytes
        if self.left < 0:
            raise ValueError
