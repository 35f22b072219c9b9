"""A file that one worker's set-up has made, and to which tasks add rows.

The client has not written it, so only the file can tell another process. It has an extended
attribute, which names the program, the function that opened it, and the worker. Where there are no
such attributes, a hidden file beside it does.
"""

import contextlib
import errno
import io
import os
from types import FrameType

from hopstep import _core
from hopstep._files import writers
from hopstep.exceptions import StateError

_NAME = "user.hopstep"


def of(opener: FrameType) -> bytes:
    return f"{_core.program_id()} {writers.of_frame(opener)} ".encode()


def _beside(path: str) -> str:
    return "{}/.{}.hopstep".format(*os.path.split(os.path.realpath(path)))


def put(path: str, mark: bytes | None) -> None:
    value = mark + b"%d" % os.getpid() if mark else b""
    try:
        os.setxattr(path, _NAME, value)
    except OSError as error:
        if error.errno == errno.ENOTSUP:
            with contextlib.suppress(OSError), io.FileIO(_beside(path), "w") as file:
                file.write(value)


def _get(path: str) -> bytes:
    with contextlib.suppress(OSError):
        return os.getxattr(path, _NAME)
    with contextlib.suppress(OSError), io.FileIO(_beside(path)) as file:
        return file.readall() * os.path.exists(path)
    return b""


def is_anothers(path: str, mark: bytes) -> bool:
    return (found := _get(path)).startswith(mark) and found != mark + b"%d" % os.getpid()


def error(path: str) -> StateError:
    return StateError(
        f'tasks have written {path}, and the code that opened it with "w" runs again in each '
        'process, which empties it. Open it with "a", or give each process its own path'
    )
