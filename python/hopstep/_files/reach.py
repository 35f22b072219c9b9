"""In a worker: the data that an exit handler can get at, and whether that has changed.

It is the handler's arguments and closure and the globals that its code names, with all that they
hold, and the same for each of the program's functions among those.
"""

import functools
import gc
import io
import sys
import threading
from collections.abc import Iterable
from types import CodeType, FunctionType, ModuleType
from typing import Any, NamedTuple

from hopstep import _core
from hopstep._core import Shape
from hopstep._files import set_ups
from hopstep._modules import _caches, _connections
from hopstep._modules._contents import CONSTANTS, base_of
from hopstep._modules._fingerprint import fingerprint

# By these, an object is a lock, a pool, an engine, a client or a logger. None keeps rows for later.
_OF_CHANNELS = "acquire", "connect", "execute_command", "getconn", "request", "submit", "warning"
# Code with one of these may get data by no global's name.
_BYWAYS = "__dict__ environ eval exec gc getenv globals handlers import_module modules vars"


@functools.cache
def _names(code: CodeType) -> frozenset[str]:
    inner = (_names(it) for it in code.co_consts if type(it) is CodeType)
    return frozenset(code.co_names).union(*inner)


def _is_channel(value: object) -> bool:
    kind = type(value)
    is_librarys = _core.shape_of(value) == Shape.OPAQUE and not hasattr(kind, "commit")
    return is_librarys and any(hasattr(kind, it) for it in _OF_CHANNELS)


def _is_standard(module: object) -> bool:
    return str(module).partition(".")[0] in sys.stdlib_module_names


class Digest(NamedTuple):
    data: list[object]
    # Of what mere use may change: a library's object that has `close`, and a getter's new object.
    doubtful: list[object]


class Reach:
    def __init__(self, *roots: object) -> None:
        self._roots = [*roots]
        # The globals and attributes in its code.
        self.names: set[str] = set()
        self.functions: list[FunctionType] = []
        self.paths: set[str] = set()
        # It has something whose contents cannot be seen, such as an open transaction.
        self.is_partial = False
        self.has_thread = False
        self._doubtful: list[object] = []

    def digest(self) -> Digest:
        """A name that a function adds may lead further in a module that came before it."""
        while True:
            count, seen = len(self.names), dict[int, object]()
            self.functions, self.is_partial, self._doubtful = [], False, []
            data, doubtful = self._read(self._roots, seen), list[object]()
            while due := self._doubtful:
                self._doubtful = []
                doubtful += self._read(due, seen)
            self.is_partial |= not self.names.isdisjoint(_BYWAYS.split())
            if count == len(self.names):
                return Digest(data, doubtful)

    def _read(self, due: list[object], seen: dict[int, object]) -> list[object]:
        parts = list[object]()
        while due:
            digest, others, paths = _core.held_data(due)
            parts.append(digest)
            self.paths.update(paths)
            others = [seen.setdefault(id(it), it) for it in others if id(it) not in seen]
            due = [each for it in others for each in self._inside(it)]
        return parts

    def _inside(self, value: Any) -> Iterable[object]:
        shape, variables = _core.shape_of(value), _core.variables_of(value).copy()
        if issubclass(type(value), ModuleType):
            is_standard = _is_standard(variables.get("__name__"))
            return () if is_standard else self._named(variables)
        if shape == Shape.FUNCTION and _core.is_own(value):
            return self._of_function(value)
        if shape == Shape.CLASS:
            special = [it for name, it in variables.items() if name[:2] == "__" and callable(it)]
            return *self._named(variables), *special, *value.__bases__
        if shape in (Shape.FUNCTION, Shape.WRAPPER):
            results = _caches.results(value) if type(value) is _caches.CACHED else ()
            held = [it for it in results if type(it) not in CONSTANTS and not _is_channel(it)]
            self._doubtful += [it for it in held if not base_of(type(it))]
            return variables.get("__wrapped__"), *(it for it in held if base_of(type(it)))
        if shape == Shape.LOCAL:
            return [*vars(value).values()]
        if shape == Shape.VARIABLE:
            return (value.get(None),)
        return self._of_librarys(value) if shape == Shape.OPAQUE else ()

    def _named(self, variables: dict[str, object]) -> list[object]:
        return [
            variables[it] for it in sorted(self.names.intersection(variables)) if it[:2] != "__"
        ]

    def _of_function(self, function: FunctionType) -> Iterable[object]:
        self.functions.append(function)
        names = _names(set_ups.code_of(function))
        self.names |= names
        space, modules = function.__globals__, sys.modules
        named = [space.get(it, modules.get(it)) for it in sorted(names) if it[:2] != "__"]
        return *named, function.__closure__, function.__defaults__, function.__kwdefaults__

    def _of_librarys(self, value: Any) -> Iterable[object]:
        kind = type(value)
        if issubclass(kind, threading.Thread):
            self.has_thread |= value.is_alive()
            return ()
        if issubclass(kind, io.IOBase) and not hasattr(kind, "getvalue"):
            # What a task writes to any other is flushed as the worker ends.
            is_scratch = not value.closed and value.readable() and value.writable()
            return (value.tell(),) if is_scratch and value.seekable() else ()
        if hasattr(kind, "commit"):
            return self._of_connection(value)
        if hasattr(kind, "execute") and hasattr(kind, "fetchone"):
            return (getattr(value, "connection", None),)
        if _is_channel(value) or (not hasattr(value, "__self__") and hasattr(kind, "__get__")):
            return ()
        if known := fingerprint(value):
            return (known.digest,)
        held = [it for it in gc.get_referents(value) if it is not kind]
        self.is_partial |= not (held or _is_standard(kind.__module__))
        if not hasattr(kind, "close"):
            return held
        self._doubtful += held
        return ()

    def _of_connection(self, connection: Any) -> Iterable[object]:
        status = getattr(getattr(connection, "info", None), "transaction_status", True)
        is_open = getattr(connection, "in_transaction", status)
        self.is_partial |= bool(is_open() if callable(is_open) else is_open)
        is_in_memory = _connections._pragma(connection, "database_list") == ""
        return (connection.total_changes,) if is_in_memory else ()
