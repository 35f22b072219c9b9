"""A script's cached function with no parameters, which is how a program makes its settings.

Its value travels if the client can have changed it, and it is only data. Anything else, such as a
connection or a logger, is each worker's own, as making it sets something up.
"""

import copyreg
import dis
import gc
import inspect
import pickle
import threading
from types import FunctionType, MethodType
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
    return [it for it in entries.values() if _core.shape_of(it) == Shape.RECORD and _travels(it)]


def _travels(value: object) -> bool:
    held = [it for it in _contents(value) if _core.shape_of(it) in (Shape.OPAQUE, Shape.RECORD)]
    is_served = not served_by_threads().isdisjoint(map(id, held))
    return bool(held) and not is_served and not any(map(has_no_true_copy, held))


def _contents(value: object) -> list[object]:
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
        if len(found) > _MOST_OBJECTS:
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


def served_by_threads() -> set[int]:
    """The ids of the objects that have started a thread on one of their methods."""
    targets = [vars(it).get("_target") for it in threading.enumerate()]
    return {id(it.__self__) for it in targets if type(it) is MethodType and _starts(it.__self__)}


def _starts(value: object) -> bool:
    methods = [it for cls in type(value).__mro__ for it in vars(cls).copy().values()]
    return any("Thread" in it.__code__.co_names for it in methods if type(it) is FunctionType)


def has_no_true_copy(value: Any) -> bool:
    """Though it can be pickled."""
    if type(value) in (dict, list, set) or type(value) in copyreg.dispatch_table:
        return False
    if issubclass(type(value), threading.Thread):
        return threading.Thread.is_alive(value)
    return _core.is_mapped(value) or _needs_arguments(type(value)) or _loses_attributes(value)


def _needs_arguments(kind: type) -> bool:
    """Whether a library's `__new__` needs arguments that its pickle lacks, as a template's does."""
    hooks = {"__reduce__", "__reduce_ex__", "__getnewargs__", "__getnewargs_ex__"}
    new = kind.__new__
    if type(new) is not FunctionType or not _core.is_library(new.__module__ or ""):
        return False
    if any(hooks & vars(it).keys() for it in kind.__mro__[:-1]):
        return False
    return new.__code__.co_argcount - len(new.__defaults__ or ()) > 1


def _loses_attributes(value: Any) -> bool:
    """Whether a library's `__getstate__` leaves out what the program has put in it."""
    libraries = [it for it in type(value).__mro__[:-1] if _core.shape_of(it) != Shape.CLASS]
    getter = inspect.getattr_static(type(value), "__getstate__", None)
    if not any(vars(it).get("__getstate__", it) is getter for it in libraries):
        return False
    names = {it for it in _core.variables_of(value) if not it.startswith("_")}
    if not names or type(state := value.__getstate__()) is not dict or not state.keys() & names:
        return False
    lost = names - state.keys()
    methods = (it for cls in libraries for it in vars(cls).values() if type(it) is FunctionType)
    steps = (step for it in methods for step in dis.get_instructions(it))
    return bool(lost and lost - {it.argval for it in steps if it.opname == "STORE_ATTR"})
