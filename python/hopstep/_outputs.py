"""The client's files, as the jobs that 0.5.0 saved describe them."""

import contextlib
import os
from typing import Any

from hopstep import _caches
from hopstep._files import worker, writers

# A path, and its inode.
File = tuple[str, int]

stands_for = worker.stands_for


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
