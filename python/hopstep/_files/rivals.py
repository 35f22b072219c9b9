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
from typing import Any

from hopstep._files import appending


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


class Rival:
    def __init__(self, raw: io.FileIO, is_unemptied: bool) -> None:
        self._raw, self.is_second = raw, is_unemptied
        self._real: int | None = None
        vars(raw).update(write=self._write, close=self._close)

    def _write(self, data: Any, /) -> int:
        """The first."""
        raw, number = self._raw, self._raw.fileno()
        vars(raw).pop("write", None)
        if not raw.tell() and os.fstat(number).st_size:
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
