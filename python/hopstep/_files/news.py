"""In a worker: whether its tasks have left anything in their modules for an exit handler to save.

If they have not, all that it could save is an old copy of what the client has.
"""

import atexit
import contextlib
import functools
import gc
import sys
from collections.abc import Iterator
from types import FunctionType
from typing import Any

from hopstep import _core
from hopstep._core import Shape
from hopstep._files import versions

_MOST_OBJECTS = 20_000
_ATOMS = str, int, float, bool, bytes, type(None)
# Packages whose objects hold no unsaved rows that only the object shows.
_INERT = {
    "__future__",
    "_io",
    "_thread",
    "logging",
    "re",
    "shelve",
    "tempfile",
    "threading",
    "typing",
    "weakref",
}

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
    return hash(tuple(it if type(it) in _ATOMS else id(it) for it in found))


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
    if shape == Shape.OPAQUE:
        return [] if package in _INERT else None
    # An object may get its dict only when that is first asked for.
    _core.variables_of(value)
    return gc.get_referents(value)
