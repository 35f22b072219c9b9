"""An open file that the client and its workers share. Each appends, so none overwrites another."""

import contextlib
import fcntl
import functools
import gc
import io
import os
import re
import sys
import weakref
from collections.abc import Iterable
from typing import Any

from hopstep import _core

# Those in which the program has chosen a place.
_moved = weakref.WeakSet[io.FileIO]()


def raw_of(file: Any) -> io.FileIO | None:
    """`None` unless it is a plain file, and open."""
    # Its buffer may have been detached.
    with contextlib.suppress(ValueError):
        file = file.buffer if type(file) is io.TextIOWrapper else file
        file = file.raw if type(file) in (io.BufferedWriter, io.BufferedRandom) else file
    return file if type(file) is io.FileIO and not file.closed else None


def around(numbers: Iterable[int]) -> list[Any]:
    """The file objects that write to these descriptors."""
    kinds, wanted = {id(it) for it in (io.TextIOWrapper, io.BufferedWriter, io.FileIO)}, {*numbers}
    files = [it for it in gc.get_objects() if id(type(it)) in kinds] if wanted else []
    return [it for it in files if (raw := raw_of(it)) and raw.fileno() in wanted]


def flush_all() -> None:
    for file in around(map(int, os.listdir("/proc/self/fd"))):
        with contextlib.suppress(OSError, RuntimeError, ValueError):
            file.flush()


def flush_appending(paths: set[str]) -> None:
    """An import's lines must be in the file, for the fence to know a worker's for the same."""
    numbers = []
    for number in map(int, os.listdir("/proc/self/fd")) if paths else ():
        with contextlib.suppress(OSError):
            is_appending = fcntl.fcntl(number, fcntl.F_GETFL) & os.O_APPEND
            numbers += [number] * bool(
                is_appending and os.readlink(f"/proc/self/fd/{number}") in paths
            )
    for file in around(numbers):
        with contextlib.suppress(OSError, RuntimeError, ValueError):
            file.flush()


def open_scratch(*_: object) -> int:
    import tempfile

    with tempfile.TemporaryFile() as scratch:
        return os.dup(scratch.fileno())


def moves_descriptor(raw: io.FileIO) -> bool:
    """Whether the program may choose a place in a way that no file object sees."""
    may_move = _is_named("pwrite") or _is_named("lseek")
    return may_move and (type(raw.name) is int or _is_named("fileno"))


def _is_named(name: str) -> bool:
    if bundle := _core.installed_bundle():
        return bundle.mentions(name, True)
    return any(
        name in it and re.search(rf"\b{name}\b", it) for it in _core.imported_texts().values()
    )


def share(raw: io.FileIO, is_at_end: bool = False) -> None:
    """It appends until the program chooses a place in it."""
    for name, method in ("seek", _seek), ("tell", _tell), ("truncate", _truncate):
        vars(raw)[name] = functools.partial(method, raw)
    # The file's size says nothing while other processes append.
    _set_appending(raw, is_at_end or _is_at_end(raw))


def settle() -> None:
    """Before another process writes."""
    for raw in [it for it in _moved if not it.closed]:
        _set_appending(raw, _is_at_end(raw))


def _is_at_end(raw: io.FileIO) -> bool:
    # Another thread may be writing.
    number = raw.fileno()
    return os.fstat(number).st_size <= io.FileIO.tell(raw) <= os.fstat(number).st_size


def _tell(raw: io.FileIO) -> int:
    if raw in _moved:
        return io.FileIO.tell(raw)
    end = vars(raw)["_told_end"] = io.FileIO.seek(raw, 0, os.SEEK_END)
    return end


def _seek(raw: io.FileIO, offset: int, whence: int = os.SEEK_SET, /) -> int:
    # Each flush seeks to where it is, and so does numpy's `tofile` once it has written.
    names = caller.f_code.co_names if (caller := sys._getframe().f_back) else ()
    if (offset, whence) != (0, os.SEEK_CUR) and ("tofile" not in names or "seek" in names):
        if raw not in _moved and vars(raw).get("_told_end") != io.FileIO.tell(raw):
            vars(raw)["_told_end"] = None
        # To go back to where it left off is to go to the end, which others may have moved.
        ends = (0, os.SEEK_END), (vars(raw).get("_told_end"), os.SEEK_SET)
        _set_appending(raw, (offset, whence) in ends)
    return io.FileIO.seek(raw, offset, whence)


def _truncate(raw: io.FileIO, size: int | None = None, /) -> int:
    size = io.FileIO.truncate(raw, size)
    _set_appending(raw, size <= io.FileIO.tell(raw))
    return size


def _set_appending(raw: io.FileIO, is_on: bool) -> None:
    flags = fcntl.fcntl(raw, fcntl.F_GETFL) & ~os.O_APPEND
    fcntl.fcntl(raw, fcntl.F_SETFL, flags | os.O_APPEND * is_on)
    if is_on:
        _moved.discard(raw)
        vars(raw)["_told_end"] = None
    else:
        _moved.add(raw)
        _core.settle_files_soon()
