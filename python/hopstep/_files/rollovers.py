"""A log that one process has rolled over, for this run or this day, is not rolled over again."""

import contextlib
import fcntl
import functools
import importlib
import os
import sys
import time
from collections.abc import Callable, Iterator
from typing import Any

from hopstep import _core
from hopstep._files import writers

_LOCK_TRIES = 500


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
    if kind := getattr(sys.modules.get("logging.handlers"), "TimedRotatingFileHandler", None):
        _share(kind)


@functools.cache
def _share(kind: Any) -> None:
    roll = kind.doRollover

    @functools.wraps(roll)
    def rolled(handler: Any) -> None:
        with _alone_with(handler.baseFilename):
            if not (is_for_a_record() and _is_overtaken(handler)):
                return roll(handler)  # type: ignore[no-any-return]
        # The record opens the new file.
        stream, handler.stream = handler.stream, None
        handler.rolloverAt = handler.computeRollover(int(time.time()))
        if stream:
            stream.close()

    kind.doRollover = rolled


def _is_overtaken(handler: Any) -> bool:
    try:
        found = os.stat(handler.baseFilename)
    except FileNotFoundError:
        return True
    if handler.stream:
        return not os.path.samestat(found, os.fstat(handler.stream.fileno()))
    return bool(found.st_mtime >= handler.rolloverAt)


@contextlib.contextmanager
def _alone_with(log: str) -> Iterator[None]:
    """The program itself may hold the lock, so the wait has an end."""
    with contextlib.ExitStack() as stack:
        # Not every file system has locks.
        with contextlib.suppress(OSError):
            stack.callback(os.close, number := os.open(log, os.O_RDONLY))
            for _ in range(_LOCK_TRIES):
                with contextlib.suppress(BlockingIOError):
                    fcntl.flock(number, fcntl.LOCK_EX | fcntl.LOCK_NB)
                    break
                time.sleep(0.01)
        yield
