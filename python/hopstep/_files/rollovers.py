"""A log that one process has rolled over, for this run or this day, is not rolled over again."""

import contextlib
import fcntl
import functools
import importlib
import math
import os
import struct
import sys
import time
import zlib
from collections.abc import Callable, Iterator
from typing import Any

from hopstep import _core
from hopstep._files import writers

_LOCK_TRIES = 5000
# Those whose lock was not to be had. A paused task or the program itself may hold it.
_given_up: set[object] = set()


def is_for_a_record() -> bool:
    """Whether the log is full or old, as the plain call would find it too."""
    return any(it.f_code.co_qualname == "BaseRotatingHandler.emit" for it in writers.callers())


@functools.cache
def guard(is_repeated: Callable[[str], bool]) -> None:
    if (bundle := _core.installed_bundle()) and bundle.mentions("doRollover", True):
        handlers = importlib.import_module("logging.handlers")
        for kind in handlers.RotatingFileHandler, handlers.TimedRotatingFileHandler:
            kind.doRollover = _once(kind.doRollover, is_repeated)


def _once(roll: Callable[[Any], None], is_repeated: Callable[[str], bool]) -> Callable[[Any], None]:
    @functools.wraps(roll)
    def rolled(handler: Any) -> None:
        if is_for_a_record() or not is_repeated(handler.baseFilename):
            roll(handler)

    return rolled


def share() -> None:
    """In the client too, as the second to roll a log over would delete the first's archive."""
    if hasattr(handlers := sys.modules.get("logging.handlers"), "TimedRotatingFileHandler"):
        _share(handlers)


@functools.cache
def _share(handlers: Any) -> None:
    emit, roll = handlers.BaseRotatingHandler.emit, handlers.TimedRotatingFileHandler.doRollover

    @functools.wraps(emit)
    def emitted(handler: Any, record: object) -> None:
        # A record's `__str__` may log too.
        if handler in busy or "a" not in handler.mode:
            return emit(handler, record)  # type: ignore[no-any-return]
        busy.add(handler)
        try:
            with alone_with(handler.baseFilename):
                with contextlib.suppress(OSError, ValueError):
                    _follow(handler)
                emit(handler, record)
        finally:
            busy.discard(handler)

    @functools.wraps(roll)
    def rolled(handler: Any) -> None:
        # Other machines are due at the same time, and see only a lock on the log itself.
        with _holding(handler.baseFilename, None):
            if is_for_a_record() and _is_overtaken(handler):
                return _follow(handler)
            roll(handler)

    busy = set[object]()
    handlers.TimedRotatingFileHandler.doRollover = rolled
    handlers.BaseRotatingHandler.emit = emitted


def _follow(handler: Any) -> None:
    if _is_overtaken(handler):
        # The record opens the new file.
        stream, handler.stream = handler.stream, None
        if hasattr(handler, "computeRollover"):
            handler.rolloverAt = handler.computeRollover(int(time.time()))
        if stream:
            stream.close()


def _is_overtaken(handler: Any) -> bool:
    path, stream = handler.baseFilename, handler.stream
    if stream and getattr(stream, "name", None) != path:
        return False
    try:
        found = os.stat(path)
    except FileNotFoundError:
        return os.path.isdir(os.path.dirname(path))
    if stream:
        return not os.path.samestat(found, os.fstat(stream.fileno()))
    return found.st_mtime >= getattr(handler, "rolloverAt", math.inf)


def alone_with(log: str) -> contextlib.AbstractContextManager[None]:
    """No record may be added to a log that is being compressed.

    The program may lock the log meanwhile, so a byte of another file stands for it.
    """
    return _holding(os.devnull, zlib.crc32(os.fsencode(os.path.realpath(log))))


def _lock(number: int, byte: int | None, is_held: bool) -> None:
    if byte is None:
        return fcntl.flock(number, fcntl.LOCK_EX | fcntl.LOCK_NB if is_held else fcntl.LOCK_UN)
    kind = fcntl.F_WRLCK if is_held else fcntl.F_UNLCK
    fcntl.fcntl(number, fcntl.F_OFD_SETLK, struct.pack("hhqqi0q", kind, os.SEEK_SET, byte, 1, 0))


@contextlib.contextmanager
def _holding(path: str, byte: int | None) -> Iterator[None]:
    with contextlib.ExitStack() as stack:
        # It may not exist yet, and not every file system has locks.
        with contextlib.suppress(OSError):
            mode = os.O_RDONLY if byte is None else os.O_WRONLY
            stack.callback(os.close, number := os.open(path, mode | os.O_NONBLOCK))
            for tries in range(1 if (path, byte) in _given_up else _LOCK_TRIES):
                if tries:
                    time.sleep(0.001)
                with contextlib.suppress(BlockingIOError):
                    _lock(number, byte, True)
                    # A child that is forked meanwhile would keep it.
                    stack.callback(_lock, number, byte, False)
                    _given_up.discard((path, byte))
                    break
            else:
                _given_up.add((path, byte))
        yield
