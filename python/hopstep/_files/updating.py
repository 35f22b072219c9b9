"""A file of the client's that a worker's import opens with `"r+"`.

Its position is not the client's, so a task may overwrite rows only at a place that it has chosen.
One that is computed from that position is no choice.
"""

import io
import os
import sys
import weakref
from typing import Any

from hopstep import _core
from hopstep._files import leaving, writers
from hopstep.exceptions import StateError

# Those in which the running task has chosen a place.
_placed: set["_Guard"] = set()


def guard(raw: io.FileIO, error: StateError, is_buffered: bool) -> None:
    it = _Guard(raw, str(error), is_buffered)
    vars(raw).update(write=it.write, tell=it.tell, seek=it.seek)


def settle() -> None:
    """As a task ends."""
    _placed.clear()


def _is_importing() -> bool:
    return any(map(writers.is_import, writers.running()))


class _Guard:
    def __init__(self, raw: io.FileIO, problem: str, is_buffered: bool) -> None:
        self._raw: Any = weakref.ref(raw)
        self._problem, self._is_buffered = problem, is_buffered
        # It lasts beyond the task, as a seek within the buffer never comes here.
        self._may_overwrite = False
        self._has_told = False

    def write(self, data: Any, /) -> int:
        raw = self._raw()
        is_inside = not self._may_overwrite and io.FileIO.tell(raw) < os.fstat(raw.fileno()).st_size
        if is_inside and not _is_importing():
            raise StateError(self._problem)
        return io.FileIO.write(raw, data)

    def tell(self) -> int:
        # Buffers and hopstep ask too.
        code = sys._getframe(1).f_code
        is_programs = "tell" in code.co_names and writers.is_programs(code.co_filename)
        if is_programs and self not in _placed and not _is_importing():
            self._has_told, self._may_overwrite = True, False
        return io.FileIO.tell(self._raw())

    def seek(self, offset: int, whence: int = os.SEEK_SET, /) -> int:
        raw = self._raw()
        # A buffer makes a step of a seek within it, and each flush steps to where it is.
        is_step = whence == os.SEEK_CUR and not (self._is_buffered and offset)
        is_chosen = whence == os.SEEK_END or not (is_step or self._has_told)
        if is_chosen and self not in _placed and not _is_importing():
            path = os.path.realpath(f"/proc/self/fd/{raw.fileno()}")
            if not leaving.is_anothers(path):
                self._has_told, self._may_overwrite = False, True
                _placed.add(self)
                _core.settle_files_soon()
        return io.FileIO.seek(raw, offset, whence)
