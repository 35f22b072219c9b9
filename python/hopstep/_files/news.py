"""In a worker: notes what imports leave in their modules, and counts the exit handlers."""

import atexit
import contextlib
import functools
from collections.abc import Iterator

from hopstep import _core
from hopstep._files import versions

_imported: list[str] = []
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
        if may_save():
            while _imported:
                _core.note_imported_data(_imported.pop())
            versions.note_contents()


@functools.cache
def may_save() -> bool:
    """This only spares most programs the digests, without which anything may be new."""
    bundle, words = _core.installed_bundle(), ("atexit", "__del__", "finalize", "shelve", "dbm")
    return bool(bundle and any(bundle.mentions(it, True) for it in words))


def has_handlers() -> bool:
    return atexit._ncallbacks() != _handlers
