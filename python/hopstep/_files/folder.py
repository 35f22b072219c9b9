"""A task runs in the folder in which its client started, if its node has that very folder.

Elsewhere a relative path leads to the node's own, and a task raises where that would lose rows or
settings. See journal/3355-a-task-runs-in-its-clients-folder.md.
"""

import contextlib
import functools
import os
import posix
from pathlib import Path
from types import CodeType
from typing import Any, NamedTuple

from hopstep import _core
from hopstep._files import writers
from hopstep._process import _variables
from hopstep.exceptions import StateError

_MOST_OF_A_PLACE = 4


class Start(NamedTuple):
    path: str
    # Its device and inode, which a clone of the machine or of its image has too.
    place: tuple[int, int]
    boot: str
    # It outlasts a reboot, as a saved job does.
    machine: str


# In a client: what each place in the program's code has read by a relative path.
_reads: dict[tuple[CodeType, int], set[str]] = {}
# In a worker that is elsewhere: the node's folder, and the client's.
_ours = _theirs = ""
# In one that is in the client's folder: the node's, and the client's.
_entered: tuple[str, Start] | None = None
_getcwd = os.getcwd


def _text(path: str) -> str:
    with contextlib.suppress(OSError):
        return Path(path).read_text().strip()
    return ""


def describe(path: str | None) -> Start | None:
    try:
        found = os.stat(path or "")
    except OSError:
        return None
    boot, machine = _text("/proc/sys/kernel/random/boot_id"), _text("/etc/machine-id")
    place = found.st_dev, found.st_ino
    return Start(str(path), place, boot, machine and f"{machine} {os.uname().nodename}")


def note_read(file: Any) -> None:
    """In a client, for a relative path. What an import makes of it travels."""
    frames = writers.running()
    if not any(map(writers.is_import, frames)) and os.path.isfile(file):
        for frame in [it for it in frames if it.f_code.co_name != "<module>"]:
            if (
                len(paths := _reads.setdefault((frame.f_code, frame.f_lasti), set()))
                < _MOST_OF_A_PLACE
            ):
                paths.add(os.fsdecode(file))


def with_reads(set_up: _variables.SetUp) -> _variables.SetUp:
    """In a client. One that may run again for other arguments may read other files."""
    found = [paths for at, paths in _reads.copy().items() if set_up.may_seed and set_up.has(*at)]
    return set_up._replace(reads=(*sorted(set[str]().union(*found)),))


def enter(start: Start, chosen: str | None) -> None:
    """In a new worker. It goes on to the folder that the program has `chosen`, if there is one."""
    global _ours, _theirs, _entered
    with contextlib.suppress(OSError):
        ours = describe(start.path)
        is_near = ours and (ours.boot == start.boot or ours.machine == start.machine != "")
        if ours and is_near and ours.place == start.place:
            _entered = os.path.realpath("/proc/self/cwd"), start
            os.getcwd = posix.getcwd = _current
            return os.chdir(start.path)
    with contextlib.suppress(OSError):
        if not (chosen and os.path.isdir(chosen)):
            _ours, _theirs = os.getcwd(), chosen or start.path
            _core.watch_files()


def leave_if_removed() -> None:
    """A saved job or a detached actor can outlast the folder. A new worker would be elsewhere."""
    global _ours, _theirs, _entered
    with contextlib.suppress(OSError):
        try:
            _entered and _getcwd()
        except FileNotFoundError:
            if _entered and ((found := os.stat(".")).st_dev, found.st_ino) == _entered[1].place:
                os.chdir(_entered[0])
                _ours, _theirs, _entered = _entered[0], _entered[1].path, None
                _core.watch_files()


@functools.wraps(_getcwd)
def _current() -> str:
    with contextlib.suppress(FileNotFoundError):
        return _getcwd()
    leave_if_removed()
    return _getcwd()


def is_elsewhere() -> bool:
    """Unless the task has gone to a folder of its own."""
    leave_if_removed()
    return bool(_ours) and os.path.realpath("/proc/self/cwd") == _ours


def clients_path(file: str) -> str:
    return os.path.normpath(os.path.join(_theirs, os.path.relpath(file)))


def error(what: str, remedy: str = "") -> StateError:
    return StateError(
        f"{what}, but this node does not have the client's folder {_theirs}, so that leads into "
        f"its own {_ours}. Give it an absolute path that the nodes share{remedy}"
    )


def check_set_ups() -> None:
    """Before a task. A loader of settings takes a missing file for the defaults."""
    for it in _variables._set_ups if is_elsewhere() else ():
        if missing := next((path for path in it.reads if not os.path.exists(path)), None):
            raise error(
                f"the client's set-up in {it.function} has read {missing}, and each worker runs "
                "it again",
                f', or call hopstep.share("{it.label}") to send the client\'s value',
            )
