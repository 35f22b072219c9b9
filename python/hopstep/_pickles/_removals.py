"""A copy's finaliser finishes what tasks have left in it, and removes none of the client's files.

The client's own object will. An audit hook could only raise, which would cut the finaliser short.
"""

import contextlib
import gc
import itertools
import os
import pathlib
import shutil
import stat
import threading
from collections.abc import Callable, Iterator
from types import FunctionType, ModuleType
from typing import Any

from hopstep._files import leaving, versions

_MOST_OBJECTS = 256
_REMOVERS = {id(it): it for it in (os.remove, os.unlink, os.rmdir, shutil.rmtree)}

_of_thread = threading.local()


class ClientsFiles:
    """Those that were there when a copy came. One that a task has written to is known by name."""

    def __init__(self, kind: type, state: object) -> None:
        self._came = versions.now_ns()
        self._named = {os.path.abspath(it) for it in _names(kind, state) if os.path.lexists(it)}

    def has(self, path: Any, dir_fd: int | None) -> bool:
        """A folder counts if it holds one."""
        if dir_fd is None and os.path.abspath(path) in self._named:
            return True
        with contextlib.suppress(OSError):
            if (found := os.lstat(path, dir_fd=dir_fd)).st_ctime_ns < self._came:
                return True
            if dir_fd is None and stat.S_ISDIR(found.st_mode):
                return any(self.has(os.path.join(path, it), None) for it in os.listdir(path))
        return False

    def finalise(self, finaliser: Callable[[Any], None], copy: object) -> None:
        spaces = vars(os), vars(shutil), getattr(finaliser, "__globals__", {})
        found = [
            (space, name, it, remover)
            for space in spaces
            for name, it in space.copy().items()
            if id(remover := it.remover if type(it) is _Sparing else it) in _REMOVERS
        ]
        outer, _of_thread.files = getattr(_of_thread, "files", None), self
        try:
            for space, name, _, remover in found:
                space[name] = _Sparing(remover)
            with leaving.finalising_copy(self._came):
                finaliser(copy)
        finally:
            _of_thread.files = outer
            for space, name, before, remover in found:
                # A finaliser that has run within another's leaves them to that.
                if outer is None:
                    space[name] = before if leaving.is_exiting else remover


def pass_over_spared_files() -> None:
    """As the worker ends."""
    for name in "remove", "unlink", "rmdir", "rename", "replace":
        vars(os)[name] = _Sparing(vars(os)[name])


class _Sparing:
    def __init__(self, remover: Callable[..., None]) -> None:
        self.remover = remover

    def __call__(self, *args: Any, **keywords: Any) -> None:
        files = id(self.remover) in _REMOVERS and getattr(_of_thread, "files", None)
        path = args[0] if args else keywords.get("path")
        if not (files and files.has(path, keywords.get("dir_fd"))):
            with leaving.passing_over(() if id(self.remover) in _REMOVERS else args):
                self.remover(*args, **keywords)

    def __getattr__(self, name: str) -> object:
        return getattr(self.remover, name)


def _names(kind: type, state: object) -> Iterator[str]:
    """The strings and paths that are nearest to a copy."""
    found = [state, *(it for base in kind.__mro__[:-1] for it in vars(base).values())]
    for value in itertools.islice(found, _MOST_OBJECTS):
        if type(value) is str or issubclass(type(value), pathlib.PurePath):
            yield str(value)
        elif not issubclass(type(value), (type, FunctionType, ModuleType)):
            found += gc.get_referents(value)[-_MOST_OBJECTS:]
