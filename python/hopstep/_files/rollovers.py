"""A log that one process has rolled over, for this run or this day, is not rolled over again."""

import contextlib
import fcntl
import functools
import importlib
import math
import os
import sys
import time
from collections.abc import Callable, Iterator
from typing import Any

from hopstep import _core
from hopstep._files import writers

_LOCK_TRIES = 5000
# Those whose lock was not to be had. The program itself may hold it.
_given_up: set[str] = set()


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
    emit = handlers.BaseRotatingHandler.emit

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

    busy = set[object]()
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


@contextlib.contextmanager
def alone_with(log: str) -> Iterator[None]:
    """No record may be added to a log that is being compressed."""
    for _ in range(1 if log in _given_up else _LOCK_TRIES):
        with contextlib.ExitStack() as stack:
            try:
                stack.callback(os.close, number := os.open(log, os.O_RDONLY | os.O_NONBLOCK))
                fcntl.flock(number, fcntl.LOCK_EX | fcntl.LOCK_NB)
                # A child that is forked meanwhile would keep it.
                stack.callback(fcntl.flock, number, fcntl.LOCK_UN)
                if not os.path.samestat(os.stat(log), os.fstat(number)):
                    continue
            except BlockingIOError:
                time.sleep(0 if log in _given_up else 0.001)
                continue
            # It may not exist yet, and not every file system has locks.
            except OSError:
                pass
            _given_up.discard(log)
            yield
            return
    _given_up.add(log)
    yield
