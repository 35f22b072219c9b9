"""A file of the client's that a worker's import opens with `"r+"`.

Its position is not the client's, so a task may overwrite rows only at a place that it has chosen.
"""

import functools
import io
import os
import sys
import weakref
from typing import Any

from hopstep._files import leaving, writers
from hopstep.exceptions import StateError


def guard(raw: io.FileIO, error: StateError) -> None:
    vars(raw)["write"] = functools.partial(_write, weakref.ref(raw), str(error))
    vars(raw)["tell"] = functools.partial(_tell, weakref.ref(raw))
    vars(raw)["seek"] = functools.partial(_seek, weakref.ref(raw))


def _is_importing() -> bool:
    return any(map(writers.is_import, writers.running()))


def _write(raw: Any, problem: str, data: Any, /) -> int:
    if raw().tell() < os.fstat(raw().fileno()).st_size and not _is_importing():
        raise StateError(problem)
    return io.FileIO.write(raw(), data)


def _tell(raw: Any) -> int:
    place = io.FileIO.tell(raw())
    # Buffers and hopstep ask too.
    code = sys._getframe(1).f_code
    if "tell" in code.co_names and writers.is_programs(code.co_filename):
        vars(raw())["_told"] = None if _is_importing() else place
    return place


def _seek(raw: Any, offset: int, whence: int = os.SEEK_SET, /) -> int:
    is_stale = leaving.is_anothers(os.path.realpath(f"/proc/self/fd/{raw().fileno()}"))
    # Each flush seeks to where it is. A place that `tell` gave is this process's, and no choice.
    stays = (offset, whence) in ((0, os.SEEK_CUR), (vars(raw()).get("_told"), os.SEEK_SET))
    if not stays and not (_is_importing() or is_stale):
        for name in "write", "seek", "tell":
            vars(raw()).pop(name, None)
    return io.FileIO.seek(raw(), offset, whence)
