"""In a worker: what an exit handler can reach beyond the program's plain data.

Tasks' rows and a library's caches look alike there. So nothing counts as empty unless it is known
to be, and a change or a doubt only makes the handler run.
See journal/3850-a-handler-is-withheld-only-on-evidence.md.
"""

import contextlib
import gc
import io
import os
import re
import socket
import sys
import threading
import weakref
from collections import deque
from collections.abc import Iterable
from types import BuiltinFunctionType, FrameType, FunctionType, ModuleType
from typing import Any

from hopstep import _core
from hopstep._core import Shape
from hopstep._files import postgres, reach
from hopstep._modules import _connections
from hopstep._modules._fingerprint import fingerprint

_MOST_OBJECTS = 5000
_MOST_OF_LIBRARIES = 500
# Each of these very classes keeps nothing for later, but in its connections and its attributes.
_CHANNELS = """_struct.Struct builtins.object sqlalchemy.sql.schema.Column
    sqlalchemy.sql.schema.MetaData sqlalchemy.sql.schema.Table
    _thread.RLock _thread.lock logging.Logger logging.RootLogger loguru._logger.Logger
    psycopg2.pool.SimpleConnectionPool psycopg2.pool.ThreadedConnectionPool re.Pattern
    redis.client.Redis requests.sessions.Session httpx.Client sqlalchemy.engine.base.Engine"""
_CODE = type, ModuleType, FunctionType, FrameType


def _is_native(kind: type) -> bool:
    return any(type(vars(it).get("__new__")) is BuiltinFunctionType for it in kind.__mro__[:-1])


def _is_connection(value: object) -> bool:
    return hasattr(type(value), "commit") and hasattr(type(value), "rollback")


def _connections_in(channel: object) -> Iterable[object]:
    due, seen = [channel], set[int]()
    while due:
        if id(value := due.pop()) not in seen and not issubclass(type(value), _CODE):
            seen.add(id(value))
            if _is_connection(value) and hasattr(type(value), "cursor"):
                yield value
            elif type(value).__name__ == "Engine":
                due.append(_core.variables_of(value).get("pool"))
            elif type(value).__module__ != "logging":
                due += filter(gc.is_tracked, gc.get_referents(value))


def _files_of(database: Any) -> list[str]:
    """An empty path is for what it has in memory, or in temporary tables."""
    sqlite3 = sys.modules["sqlite3"]
    with contextlib.suppress(sqlite3.Error):
        return [it[-1] for it in sqlite3.Cursor(database).execute("pragma database_list")]
    return [""]


class Hidden:
    """As it is now, below some objects."""

    def __init__(self, roots: Iterable[object], names: set[str], most: int = _MOST_OBJECTS) -> None:
        self.digest: list[object] = []
        # The absolute ones among its strings, and those of the files that it has open to write.
        self.paths: set[str] = set()
        self.open_files: set[str] = set()
        # Only the server knows what these have.
        self.servers: list[Any] = []
        # The attributes, such as a counter's, that are 0.0 in objects which need no closing.
        self.zeros: list[tuple[dict[str, object], str]] = []
        # Something's contents cannot be seen, as those of native code or of an open transaction.
        self.is_partial = False
        self.has_thread = self.has_native_code = False
        self._names, self._seen, self._most = names, dict[int, object](), most
        for it in roots:
            self._read(it)

    def _read(self, root: object) -> None:
        due = deque([[root]])
        while due:
            digest, others, paths = _core.held_data(held := due.popleft())
            # An object that holds nothing counts for nothing, so to open a connection is no change.
            self.digest += [digest] * (not others or len(held) > 1 or others[0] is not held[0])
            self.paths.update(paths)
            for it in others:
                if len(self._seen) >= self._most:
                    self.is_partial = True
                elif id(it) not in self._seen:
                    self._seen[id(it)] = it
                    due.extend(filter(None, [[*self._inside(it, root)]]))

    def _inside(self, value: Any, root: object) -> Iterable[object]:
        shape = _core.shape_of(value)
        if shape == Shape.OPAQUE:
            return self._of_object(value, root)
        if shape in (Shape.CLASS, Shape.FUNCTION) and _core.is_own(value):
            return self._of_programs(value)
        if shape == Shape.FUNCTION:
            return self._of_function(value)
        if shape == Shape.EVENT:
            return (value.is_set(),)
        return [*vars(value).values()] if shape == Shape.LOCAL else ()

    def _of_programs(self, code: Any) -> Iterable[object]:
        """A library may call any of its methods."""
        inner = reach.Reach(code, names=self._names | {*vars(code)})
        found = inner.read()
        self.paths |= inner.paths
        self.is_partial |= inner.has_byway()
        return found.digest, found.doubtful

    def _of_function(self, function: FunctionType) -> Iterable[object]:
        return (function.__closure__,)

    def _of_object(self, value: Any, root: object) -> Iterable[object]:
        kind = type(value)
        if issubclass(kind, threading.Thread):
            self.has_thread |= value.is_alive()
            return ()
        if issubclass(kind, weakref.ref):
            return (weakref.ref.__call__(value),)
        if issubclass(kind, io.IOBase) and _is_native(kind) and hasattr(value, "name"):
            return self._of_file(value)
        if f"{kind.__module__}.{kind.__qualname__}" in _CHANNELS.split():
            for it in _connections_in(value) if re.search("Pool|Engine", kind.__name__) else ():
                self._note_connection(it)
            return self._of_channel(value)
        if _is_connection(value):
            self._note_connection(value)
            return ()
        if hasattr(kind, "execute") and hasattr(kind, "fetchone"):
            return (getattr(value, "connection", None),)
        is_wrapper = callable(value) and not _is_native(kind)
        if hasattr(kind, "__get__") and not (is_wrapper or hasattr(value, "__self__")):
            return [it for it in _core.variables_of(value).values() if type(it) is FunctionType]
        if callable(value) and _is_native(kind):
            self.has_native_code = True
            return ()
        if (_is_native(kind) or hasattr(kind, "__array__")) and (known := fingerprint(value)):
            return (known.digest,)
        variables = _core.variables_of(value)
        if not hasattr(type(root), "close"):
            zeros = [name for name, it in variables.items() if type(it) is float and not it]
            self.zeros += [(variables, it) for it in zeros]
        held = [it for it in gc.get_referents(value) if it is not kind]
        is_sealed = _is_native(kind) or not held
        is_known = value is not root and reach.is_standard(kind.__module__)
        self.is_partial |= (is_sealed and not is_known) or isinstance(value, socket.socket)
        return *held, *[kind] * _core.is_own(kind)

    def _of_channel(self, channel: Any) -> Iterable[object]:
        """Only a client's attributes that the handler names, such as its cookies."""
        variables = _core.variables_of(channel)
        if type(channel).__name__ == "Engine":
            self.paths.add(str(channel.url.database))
        is_client = type(channel).__name__ in ("Client", "Session")
        return [
            it for name, it in variables.items() if is_client and name.lstrip("_") in self._names
        ]

    def _of_file(self, file: Any) -> Iterable[object]:
        """What a task has written to it is flushed as the worker ends."""
        with contextlib.suppress(ValueError):
            if file.writable() and file.fileno() > 2:
                self.open_files.add(path := os.path.realpath(f"/proc/self/fd/{file.fileno()}"))
                self.is_partial |= not os.path.isfile(path)
        return ()

    def _note_connection(self, connection: Any) -> None:
        if _connections.is_a_database(connection):
            with contextlib.suppress(connection.ProgrammingError):
                self.is_partial |= connection.in_transaction
                self.paths.update(filter(None, files := _files_of(connection)))
                if (changes := connection.total_changes) and not all(files):
                    self.digest.append(changes)
        elif postgres.can_ask(connection):
            self.servers.append(connection)
        elif callable(is_open := getattr(connection, "in_transaction", None)):
            self.is_partial |= bool(is_open())
            for it in _connections_in([*_core.variables_of(connection).values()]):
                self._note_connection(it)
        else:
            self.is_partial |= not getattr(connection, "closed", False)


class OfLibraries(Hidden):
    """The globals that some of a library's functions and classes name, as far as it looks."""

    def __init__(self, code: list[Any], names: set[str]) -> None:
        roots = [each for it in code for each in self._spread(it, names | {"__init__"})]
        super().__init__([roots], names, _MOST_OF_LIBRARIES)
        self.is_partial |= any(type(it) is BuiltinFunctionType for it in code)

    def _of_function(self, function: FunctionType) -> Iterable[object]:
        if reach.is_standard(function.__module__):
            return ()
        names, space = reach.names_of(function.__code__), function.__globals__
        named = [space[it] for it in sorted(names.intersection(space)) if it[-2:] != "__"]
        return function.__closure__, *(each for it in named for each in self._spread(it, names))

    @staticmethod
    def _spread(value: object, names: Iterable[str]) -> list[object]:
        """A module or a class is its attributes with those names."""
        if not issubclass(type(value), (type, ModuleType)):
            return [value]
        variables = vars(value)
        if reach.is_standard(variables.get("__module__", variables.get("__name__"))):
            return []
        return [variables[it] for it in sorted(names) if it in variables]
