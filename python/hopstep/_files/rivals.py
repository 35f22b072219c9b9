"""A file that set-ups in two workers open with `"w"`, before either's task has ended and marked it.

Only the task's end shows whether it is written whole, or stays open for rows. Until then the second
writer has a scratch file.
"""

import contextlib
import fcntl
import io
import os
import shutil
import signal
import time
from collections.abc import Iterator
from typing import Any

from hopstep._files import appending

# A millisecond apart. The program itself may have locked the folder, or a worker be stopped.
_MOST_TRIES = 2000


def is_being_written(path: str) -> bool:
    """The kernel grants no lease for reading while any process has it open to write."""
    with contextlib.suppress(OSError), io.FileIO(path) as file:
        # The usual signal that a writer is waiting would end the process.
        fcntl.fcntl(file, fcntl.F_SETSIG, signal.SIGURG)
        try:
            fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_RDLCK)
        except BlockingIOError:
            return True
    return False


@contextlib.contextmanager
def in_turn(path: str) -> Iterator[None]:
    """Between a look at the file and what follows from it, no other worker does either."""
    with contextlib.ExitStack() as stack:
        with contextlib.suppress(OSError):
            folder = os.open(os.path.dirname(os.path.realpath(path)), os.O_DIRECTORY)
            stack.callback(os.close, folder)
            for _ in range(_MOST_TRIES):
                with contextlib.suppress(BlockingIOError):
                    fcntl.flock(folder, fcntl.LOCK_EX | fcntl.LOCK_NB)
                    stack.callback(fcntl.flock, folder, fcntl.LOCK_UN)
                    break
                time.sleep(0.001)
        yield


class Rival:
    def __init__(self, raw: io.FileIO, is_unemptied: bool, is_buffered: bool) -> None:
        self._raw, self.is_second = raw, is_unemptied
        # With no buffer the first has no `Rival`, and so takes no turn for its write.
        self._may_be_first = is_buffered
        self._real: int | None = None
        vars(raw).update(write=self._write, close=self._close)

    def _write(self, data: Any, /) -> int:
        """The first."""
        raw, number = self._raw, self._raw.fileno()
        vars(raw).pop("write", None)
        with in_turn(f"/proc/self/fd/{number}"):
            if not raw.tell() and (os.fstat(number).st_size or not self._may_be_first):
                self._real, self.is_second = os.dup(number), True
                os.dup2(scratch := appending.open_scratch(), number, inheritable=False)
                os.close(scratch)
            return io.FileIO.write(raw, data)

    def _close(self) -> None:
        """It was written whole, and replaces the other's."""
        raw = self._raw
        try:
            if self._real is not None:
                with (
                    io.FileIO(f"/proc/self/fd/{raw.fileno()}") as ours,
                    open(self._real, "wb", closefd=False) as real,
                ):
                    shutil.copyfileobj(ours, real)
                    real.truncate()
            elif self.is_second:
                io.FileIO.truncate(raw)
        finally:
            self.give_up()
            raw.close()

    def give_up(self) -> bool:
        """Whether what it has written is in the scratch file."""
        for name in "write", "close":
            vars(self._raw).pop(name, None)
        real, self._real = self._real, None
        if real is not None:
            os.close(real)
        return real is not None
