"""A task's printing: where it is taken in a worker, and where it is shown in a client."""

import codecs
import errno
import io
import os
import posix
import stat
import sys
from typing import Any, TextIO

from hopstep import _core


class _TaskBytes(io.RawIOBase):
    def __init__(self, text: "TaskStream") -> None:
        self._text = text
        self._decoder = codecs.getincrementaldecoder("utf-8")("replace")

    def writable(self) -> bool:
        return True

    def write(self, data: Any) -> int:
        self._text.write(self._decoder.decode(bytes(data)))
        return memoryview(data).nbytes

    def flush(self) -> None:
        self._text.flush()

    def close(self) -> None:
        """Other tasks still need it."""


class TaskStream(io.TextIOBase):
    """A worker's stdout or stderr. What belongs to no task goes to the node's log."""

    encoding = "utf-8"
    errors = "replace"
    line_buffering = True

    def __init__(self, log: TextIO) -> None:
        self._log = log
        self._is_stderr = log is sys.stderr
        self.name = log.name
        self.buffer = _TaskBytes(self)

    def write(self, text: str) -> int:
        if not _core.print_for_task(self._is_stderr, text, False):
            self._log.write(text)
            self._log.flush()
        return len(text)

    def flush(self) -> None:
        _core.print_for_task(self._is_stderr, "", True)

    def writable(self) -> bool:
        return True

    def fileno(self) -> int:
        return self._log.fileno()

    def detach(self) -> Any:
        return self.buffer

    def reconfigure(self, **settings: object) -> None:
        """It is always UTF-8, a line at a time."""

    def close(self) -> None:
        """Other tasks still need it."""


class _Sync:
    """Does nothing for a pipe to the node's log. A function would become a method in a class."""

    def __init__(self, name: str, pipes: list[os.stat_result]) -> None:
        self.__name__, self.__module__, self.__wrapped__ = name, "os", getattr(os, name)
        self.__qualname__, self._pipes = name, pipes

    def __call__(self, fd: Any) -> None:
        try:
            self.__wrapped__(fd)
        except OSError as error:
            if error.errno != errno.EINVAL:
                raise
            file = os.fstat(fd if isinstance(fd, int) else fd.fileno())
            if not any(os.path.samestat(file, pipe) for pipe in self._pipes):
                raise

    def __reduce__(self) -> str:
        return self.__name__


def allow_syncs() -> None:
    """The output ends in a file, and a program may sync it as one."""
    if pipes := [it for it in map(os.fstat, (1, 2)) if stat.S_ISFIFO(it.st_mode)]:
        for name in ("fsync", "fdatasync"):
            setattr(os, name, sync := _Sync(name, pipes))
            # That is where a client's pickle names it.
            setattr(posix, name, sync)


def show(name: str, text: str) -> None:
    stream = getattr(sys, name)
    try:
        stream.write(text)
    except UnicodeEncodeError as error:
        stream.write(text.encode(error.encoding, "backslashreplace").decode(error.encoding))
    stream.flush()
