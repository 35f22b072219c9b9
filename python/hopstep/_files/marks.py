"""A file that one worker's set-up has made, and to which tasks add rows.

The client has not written it, so only the file can tell another process. It has an extended
attribute, which names the program, the function that opened it, and the worker.
"""

import contextlib
import os
from types import FrameType

from hopstep import _core
from hopstep._files import writers
from hopstep.exceptions import StateError

_NAME = "user.hopstep"


def of(opener: FrameType) -> bytes:
    return f"{_core.program_id()} {writers.of_frame(opener)} ".encode()


def put(path: str, mark: bytes | None) -> None:
    # Not every file system has them.
    with contextlib.suppress(OSError):
        os.setxattr(path, _NAME, mark + b"%d" % os.getpid() if mark else b"")


def is_anothers(path: str, mark: bytes) -> bool:
    with contextlib.suppress(OSError):
        found = os.getxattr(path, _NAME)
        return found.startswith(mark) and found != mark + b"%d" % os.getpid()
    return False


def error(path: str) -> StateError:
    return StateError(
        f'tasks have written {path}, and the code that opened it with "w" runs again in each '
        'process, which empties it. Open it with "a", or give each process its own path'
    )
