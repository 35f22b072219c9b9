"""The files that a client's imports have opened to write, and that it still has open.

On the client's machine, a worker's import would empty them, and each process would write over the
others' rows.
"""

import builtins
import contextlib
import fcntl
import functools
import gc
import io
import logging
import os
import re
import sys
import threading
from collections.abc import Iterator
from typing import Any

from hopstep import _caches, _core

# A path, and its inode.
File = tuple[str, int]

_WRITING = re.compile(r"""["']w[bt]?["']""")
_MOVING = "pwrite", "lseek"

# In a client. It is read again only after an import, so the script's own files make no new state.
_files: list[File] = []
_writers: list[str] = []
_shared: set[File] = set()


def describe() -> list[File]:
    global _files, _writers
    texts = _core.imported_texts()
    writers = [name for name in texts if name != "__main__" and _WRITING.search(texts[name])]
    if writers != _writers:
        numbers = [it for it in map(int, os.listdir("/proc/self/fd")) if it > 2]
        _files, _writers = sorted(filter(None, map(_describe_one, numbers))), writers
    return _files


def _describe_one(number: int) -> File | None:
    """If that descriptor is of a file that was opened with `"w"`."""
    with contextlib.suppress(OSError):
        path = os.readlink(f"/proc/self/fd/{number}")
        file, flags = (path, os.fstat(number).st_ino), fcntl.fcntl(number, fcntl.F_GETFL)
        is_appended = flags & os.O_APPEND and file not in _shared
        if flags & os.O_ACCMODE == os.O_WRONLY and not is_appended and os.path.isfile(path):
            return file
    return None


def share(in_reach: list[Any]) -> None:
    """Before a state leaves: what the client has written comes first, and it appends the rest."""
    if not (files := describe()):
        return
    handlers = [it() for it in logging._handlerList[:]]  # type: ignore[attr-defined]
    for file in in_reach + [_core.variables_of(it).get("stream") for it in handlers]:
        # It may be closed, or in the middle of a write.
        with contextlib.suppress(OSError, RuntimeError, ValueError):
            raw = _raw(file)
            if raw and raw.mode == "wb" and (it := _describe_one(raw.fileno())) and it in files:
                _shared.add(it)
                file.flush()
                # Another thread may be writing.
                if os.fstat(raw.fileno()).st_size <= raw.tell() <= os.fstat(raw.fileno()).st_size:
                    _append_until_moved(raw)


def files_in(value: object, held: list[object]) -> list[object]:
    """Not an archive's, in which nothing may come between the client's writes."""
    found = held if type(value).__module__ in ("csv", "_csv") else [value]
    return [it for it in found if type(it) in (io.TextIOWrapper, io.BufferedWriter, io.FileIO)]


def _raw(file: Any) -> io.FileIO | None:
    file = file.buffer if type(file) is io.TextIOWrapper else file
    file = file.raw if type(file) is io.BufferedWriter else file
    return file if type(file) is io.FileIO else None


def _append_until_moved(raw: io.FileIO) -> None:
    """A program that chooses a place in the file means to write there."""
    if _moves_descriptor(raw):
        _set_appending(raw, False)
        return
    vars(raw).update(seek=functools.partial(_seek, raw), truncate=functools.partial(_truncate, raw))
    _set_appending(raw, True)


def _moves_descriptor(raw: io.FileIO) -> bool:
    """Whether the program may choose a place in a way that no file object sees."""
    return any(map(_is_named, _MOVING)) and (type(raw.name) is int or _is_named("fileno"))


def _is_named(name: str) -> bool:
    if bundle := _core.installed_bundle():
        return bundle.mentions(name, True)
    return any(
        name in it and re.search(rf"\b{name}\b", it) for it in _core.imported_texts().values()
    )


def _seek(raw: io.FileIO, offset: int, whence: int = os.SEEK_SET, /) -> int:
    place = io.FileIO.seek(raw, offset, whence)
    # Each flush seeks to where it is, and so does numpy's `tofile` once it has written.
    names = caller.f_code.co_names if (caller := sys._getframe().f_back) else ()
    if (offset, whence) != (0, os.SEEK_CUR) and ("tofile" not in names or "seek" in names):
        _set_appending(raw, (offset, whence) == (0, os.SEEK_END))
    return place


def _truncate(raw: io.FileIO, size: int | None = None, /) -> int:
    _set_appending(raw, False)
    return io.FileIO.truncate(raw, size)


def _set_appending(raw: io.FileIO, is_on: bool) -> None:
    flags = fcntl.fcntl(raw, fcntl.F_GETFL) & ~os.O_APPEND
    fcntl.fcntl(raw, fcntl.F_SETFL, flags | os.O_APPEND * is_on)


_open = io.open
# In a worker: the client's files, and those of them that its import has opened.
_this_thread = threading.local()


class _OpenSparing:
    """Like `open`, and unlike a function, it does not bind as a class's attribute."""

    def __call__(self, file: Any, mode: str = "r", *args: Any, **options: Any) -> Any:
        path = _clients(file) if mode in ("w", "wb", "wt") and len(args) < 6 else None
        if not path or options.get("opener"):
            return _open(file, mode, *args, **options)
        # The client's import has written the same, such as a header.
        options["opener"] = _open_scratch
        opened = _open(file, mode, *args, **options)
        _this_thread.opened.append((opened, _raw(opened), path))
        return opened


_open_sparing = functools.update_wrapper(_OpenSparing(), _open)


def _open_scratch(*_: object) -> int:
    import tempfile

    with tempfile.TemporaryFile() as scratch:
        return os.dup(scratch.fileno())


def _clients(file: Any) -> str | None:
    with contextlib.suppress(OSError, TypeError, ValueError):
        path = os.path.realpath(os.fsdecode(file))
        if (path, os.stat(path).st_ino) in getattr(_this_thread, "files", ()):
            return path
    return None


def stands_for(number: int) -> str | None:
    """The client's file for which an import was given a scratch file with this descriptor."""
    opened = getattr(_this_thread, "opened", ())
    return next((path for _, it, path in opened if not it.closed and it.fileno() == number), None)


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


@contextlib.contextmanager
def spared(files: list[File]) -> Iterator[None]:
    """Around an import that the client has had. What tasks write afterwards is appended."""
    _this_thread.files, _this_thread.opened = files, []
    holders = [it for it in (builtins, io) if it.open is _open]
    for holder in holders:
        holder.open = _open_sparing  # type: ignore[attr-defined]
    try:
        yield
    finally:
        _this_thread.files = ()
        for holder in [it for it in holders if it.open is _open_sparing]:
            holder.open = _open  # type: ignore[attr-defined]
        for opened, raw, path in [it for it in _this_thread.opened if not it[1].closed]:
            wrappers = [it for it in gc.get_referrers(opened) if type(it) is io.TextIOWrapper]
            for file in [*wrappers, opened]:
                # The import may have detached its buffer.
                with contextlib.suppress(ValueError):
                    file.flush()
            with _open(path, "ab") as real:
                os.dup2(real.fileno(), raw.fileno(), inheritable=False)
            _append_until_moved(raw)
