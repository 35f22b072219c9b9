"""What a client tells its workers about the files that it has written."""

import os
import sys
import zlib
from collections.abc import Iterator
from types import FrameType
from typing import NamedTuple

HOPSTEP = os.path.dirname(os.path.dirname(__file__)) + os.sep
_NOT_THE_PROGRAMS = os.path.dirname(os.__file__) + os.sep, HOPSTEP, "<frozen "


class Written(NamedTuple):
    """Paths and functions are given by their keys, which are short and give no name away."""

    host: str
    began_ns: int
    # Each file's inode, and the functions that were running as it was opened.
    files: dict[int, tuple[int, list[int]]]
    # The imports, and the functions whose files are too many to list. Any recent file counts.
    unlisted: list[int]
    # The modules that the client has imported, if any of them may have written to an open file.
    imported: list[int]
    # On its machine, this shows the files that it has opened since the launch.
    pid: int = 0
    # The few that native code or a subprocess had made before the first launch, by name.
    natively_made: tuple[str, ...] = ()
    # Nobody can edit a saved job's code, so the checks that came later pass over it.
    checks_seeds: bool = False
    # Its path and stamp, by which another machine knows that it has the same disk.
    script: tuple[str, tuple[int, ...]] | None = None
    # The modules and handlers that `per_worker` has named. `None` in a job from before the fence.
    unfenced: tuple[int, ...] | None = None
    # False in a job that 0.7.0 saved, which repeats exit handlers, seeds and counts as it did.
    is_strict: bool = False


def key(text: str) -> int:
    data = os.fsencode(text)
    return zlib.crc32(data) << 32 | zlib.crc32(data[::-1])


def of_frame(frame: FrameType) -> int:
    module, code = frame.f_globals.get("__name__"), frame.f_code
    return key(
        f"{module}" if is_import(frame) else f"{module}:{code.co_name}:{code.co_firstlineno}"
    )


def is_import(frame: FrameType) -> bool:
    """Not the script, nor code that `exec` runs."""
    caller = frame.f_back if frame.f_code.co_name == "<module>" else None
    return bool(caller and caller.f_code.co_name in ("_call_with_frames_removed", "exec_module"))


def is_programs(file: str) -> bool:
    return not file.startswith(_NOT_THE_PROGRAMS) and "-packages/" not in file


def callers() -> Iterator[FrameType]:
    """From the frame that has called hopstep, outwards."""
    frame: FrameType | None = sys._getframe()
    while frame and frame.f_code.co_filename.startswith(HOPSTEP):
        frame = frame.f_back
    while frame:
        yield frame
        frame = frame.f_back


def calling_package() -> str:
    return next((str(it.f_globals.get("__name__")) for it in callers()), "").partition(".")[0]


def running() -> list[FrameType]:
    """The program's frames, the innermost first. What a library's import writes is its own."""
    found = []
    for frame in callers():
        if is_programs(file := frame.f_code.co_filename):
            found.append(frame)
        elif not found and file.startswith("<frozen importlib"):
            break
    return found
