"""In a worker: whether its tasks have left anything in their modules for an exit handler to save.

That decides whose version of a file gets its place. It is a guess, so nothing is dropped for it.
"""

import atexit
import contextlib
import functools
import gc
import io
import logging
import marshal
import sys
import threading
import weakref
from collections.abc import Iterator
from types import FunctionType
from typing import Any

from hopstep import _core
from hopstep._core import Shape
from hopstep._files import versions

_MOST_OBJECTS = 20_000
_ATOMS = str, int, float, bool, bytes, type(None)
# Packages whose objects hold no unsaved rows, and those whose objects show all that they hold.
_INERT = {"__future__", "re", "shelve", "typing"}
_TRANSPARENT = {"_thread", "logging", "tempfile", "threading", "weakref"}

_imported: list[str] = []
# Of each module's data as its import left it. `None` if there is too much, or some is hidden.
_digests: dict[str, int | None] = {}
# How many of the exit handlers no task has registered.
_handlers: int | None = None


def begin() -> None:
    global _handlers
    if _handlers is None:
        _handlers = atexit._ncallbacks()


@contextlib.contextmanager
def importing(name: str, is_outermost: bool) -> Iterator[None]:
    global _handlers
    before = atexit._ncallbacks()
    yield
    _imported.append(name)
    if is_outermost and _handlers is not None:
        _handlers += atexit._ncallbacks() - before
        if _digests or may_save():
            _digests.update({it: _digest(it) for it in _imported if it not in _digests})
            versions.note_contents()


@functools.cache
def may_save() -> bool:
    """This only spares most programs the digests, without which anything may be new."""
    bundle, words = _core.installed_bundle(), ("atexit", "__del__", "finalize", "shelve", "dbm")
    return bool(bundle and any(bundle.mentions(it, True) for it in words))


def has_data() -> bool:
    return not _digests or any(it is None or it != _digest(name) for name, it in _digests.items())


def has_handlers() -> bool:
    return atexit._ncallbacks() != _handlers


def _digest(module: str) -> int | None:
    variables = _core.variables_of(sys.modules.get(module)).copy()
    found = [it for name, it in variables.items() if not name.startswith("__")]
    seen = set[int]()
    for value in found:
        if len(found) > _MOST_OBJECTS:
            return None
        if type(value) not in _ATOMS and id(value) not in seen:
            seen.add(id(value))
            if (held := _held(value)) is None:
                return None
            found += held
    return hash(tuple(map(_identity, found)))


def _identity(value: object) -> object:
    # Unequal numbers can have one hash, as -1 and -2 do.
    if type(value) in (int, float):
        return marshal.dumps(value, 2)  # type: ignore[arg-type]
    return value if type(value) in _ATOMS else id(value)


def _held(value: Any) -> list[object] | None:
    """`None` if a task could change it unseen."""
    if type(value) is FunctionType:
        return [value.__closure__, value.__defaults__, vars(value)] if _core.is_own(value) else []
    if (shape := _core.shape_of(value)) == Shape.CLASS:
        return [it for name, it in vars(value).copy().items() if not name.startswith("__")]
    if shape == Shape.VALUE:
        return []
    if (package := str(type(value).__module__).partition(".")[0]) == "sqlite3":
        with contextlib.suppress(Exception):
            return [getattr(value, "connection", value).total_changes]
    if package == "_io":
        return _contents(value)
    if shape == Shape.OPAQUE and package in _TRANSPARENT:
        return _attributes(value)
    if shape == Shape.OPAQUE:
        return [] if package in _INERT else None
    # An object may get its dict only when that is first asked for.
    _core.variables_of(value)
    return gc.get_referents(value)


def _contents(file: Any) -> list[object]:
    """What can be read back from it."""
    with contextlib.suppress(AttributeError, OSError, ValueError):
        if type(file) in (io.StringIO, io.BytesIO):
            return [file.getvalue()]
        if file.readable() and file.writable():
            return [file.tell()]
    return []


def _attributes(value: Any) -> list[object] | None:
    if issubclass(type(value), threading.local):
        return None
    if issubclass(type(value), weakref.ref):
        return [value()]
    # The rest leads to every other logger, and to caches.
    if issubclass(type(value), logging.Logger):
        return [*value.handlers]
    found = _core.variables_of(value).copy().values()
    return [it for it in found if isinstance(it, (list, dict, set, io.IOBase))]
