"""What only the jobs that 0.5.0 saved name: its ways with files, caches and databases."""

import contextlib
import functools
import os
from collections.abc import Callable
from typing import Any

from hopstep import _core
from hopstep._files import worker, writers
from hopstep._modules import _caches, _connections
from hopstep._process import _variables

# A path, and its inode.
File = tuple[str, int]

_CLIENTS = "_hopstep_value"


def spare(files: list[File], imported: list[str]) -> None:
    """The client's imports have opened these."""
    modules = list(map(writers.key, imported))
    listed = {writers.key(path): (inode, modules) for path, inode in files}
    worker.spare(writers.Written("", 0, listed, [], modules))


def file_at(expression: str, function: Any) -> tuple[str, str, int] | None:
    """Which file that path is in this process, if it has any contents."""
    with contextlib.suppress(Exception):
        path = os.path.realpath(eval(expression, function.__globals__))
        if (found := os.stat(path)).st_size:
            return os.uname().nodename, path, found.st_ino
    return None


def spare_if_made(set_up: Any, entries: list[Any], expression: str, clients: object) -> None:
    """Another machine needs a file of its own. On the client's, a second run would empty it."""
    if hasattr(type(set_up), "cache_clear") and file_at(expression, set_up.__wrapped__) == clients:
        _caches.fill(set_up, entries)


def fill_cache(cached: Any, state: tuple[list[tuple[_caches.Arguments, object]] | None]) -> None:
    if not hasattr(type(cached), "cache_clear"):
        return
    bundle, (entries,) = _core.installed_bundle(), state
    if entries is not None and not (_variables.imports_differ() and cached.cache_info().currsize):
        _caches.fill(cached, entries)
    # The client may have cleared what the import put there.
    elif bundle and cached.cache_info().currsize and bundle.mentions("cache_clear", True):
        cached.cache_clear()


def open_database(pages: bytes, getter: Callable[..., object], *args: object) -> None:
    """By the program's own code, which may also give it functions and settings."""
    try:
        ours = getter(*args)
    # So it will in the tasks that call it, unless they have the client's value.
    except (Exception, SystemExit):
        return
    if _connections.is_a_database(ours):
        _connections.fill_database(ours, pages)


def _new_cache(parameters: dict[str, Any]) -> object:
    def call(*args: object, **keywords: object) -> object:
        if not (clients := vars(cached).get(_CLIENTS)):
            return cached.__wrapped__(*args, **keywords)
        value, need = clients
        # It may need the client's files, variables or arguments.
        with contextlib.suppress(*(Exception, SystemExit) if need == "may run" else ()):
            if need != "must not run":
                cached.__wrapped__(*args, **keywords)
        vars(cached).pop(_CLIENTS, None)
        return value

    cached: Any = functools.lru_cache(**parameters)(call)
    return cached


def _fill_getter(cached: Any, state: tuple[Callable[..., object], object]) -> None:
    """The first call gives the client's value. It still runs one that may set a library up."""

    def clear() -> None:
        vars(cached).pop(_CLIENTS, None)
        type(cached).cache_clear(cached)

    functools.update_wrapper(cached, state[0])
    vars(cached).update({_CLIENTS: state[1], "cache_clear": clear})
