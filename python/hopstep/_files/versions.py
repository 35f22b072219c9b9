"""In a worker: the files that it has read or written, and whether another process has since."""

import contextlib
import fcntl
import os
import re
import signal
import stat
import time
from collections.abc import Iterator
from pathlib import PurePath
from typing import Any

from hopstep import _core

# The clock that dates files, which `time` has no name for.
_CLOCK_REALTIME_COARSE = 5
# One that is not remembered counts as another's, and so is spared.
_MOST_REMEMBERED = 16384
LARGEST_COMPARED = 16 << 20

Stamp = tuple[int, int, int]

# Of the program, and of this worker's part in it.
_program_began_ns = _worker_began_ns = 0
# By the name that was given: whether an import read it.
_read: dict[Any, bool] = {}
# What this worker has made or replaced, as the task that did so left it. `None` until that ends.
_written: dict[str, Stamp | None] = {}
_unstamped: list[str] = []
# By path: a hash of what an import has read.
_loaded: dict[str, int] = {}
# The versions that the import under way has read.
_being_loaded: dict[str, Stamp | None] = {}
# The files and folders that no other process knows of.
_private: set[str] = set()
_made: set[str] = set()
# Those of the private files that tasks have had from `tempfile`.
_temporary: set[str] = set()


def now_ns() -> int:
    return time.clock_gettime_ns(_CLOCK_REALTIME_COARSE)


def begin(program_began_ns: int) -> None:
    global _program_began_ns, _worker_began_ns
    if not _program_began_ns:
        # The kernel rounds a process's start down to a tick, in which Python writes nothing yet.
        tick_ns = 10**9 // os.sysconf("SC_CLK_TCK")
        _program_began_ns = program_began_ns and program_began_ns + tick_ns
        _worker_began_ns = now_ns()


def has_begun() -> bool:
    return bool(_program_began_ns)


def stamp(file: str | int) -> Stamp | None:
    """`None` unless it is a plain file."""
    with contextlib.suppress(OSError):
        if stat.S_ISREG((found := os.stat(file)).st_mode):
            return found.st_mtime_ns, found.st_size, found.st_ino
    return None


def note_read(file: Any, is_imports: bool) -> None:
    if len(_read) < _MOST_REMEMBERED:
        _read.setdefault(os.fspath(file), is_imports)
        if is_imports and is_data(name := os.fsdecode(file)):
            _being_loaded.setdefault(name, stamp(name))


def is_data(name: str) -> bool:
    return not name.endswith((".py", ".pyc"))


def note_contents() -> None:
    """After an import, of the data files that it has read."""
    stamps = {os.path.realpath(name): it for name, it in _being_loaded.copy().items()}
    _being_loaded.clear()
    # To close one that is open would release the process's locks on it.
    for path in stamps.keys() - _loaded.keys() - open_files():
        if (found := stamps[path]) and found[1] <= LARGEST_COMPARED:
            with contextlib.suppress(OSError), open(path, "rb") as file:
                digest = hash(file.read(found[1]))
                _loaded.update({path: digest} if stamp(path) == found else {})


def was_loaded(path: str, contents: bytes) -> bool:
    return _loaded.get(path) == hash(contents)


def is_loaded(path: str) -> bool:
    return path in _loaded


def open_files() -> set[str]:
    return {os.path.realpath(f"/proc/self/fd/{it}") for it in os.listdir("/proc/self/fd")}


def reader(path: str) -> bool | None:
    """Whether an import has read it. `None` if nothing has."""
    found = [it for name, it in _read.copy().items() if _is_same(name, path)]
    return any(found) if found else None


def _is_same(name: Any, path: str) -> bool:
    with contextlib.suppress(OSError, ValueError):
        return os.path.samefile(name, path)
    return False


def note_write(path: str, is_whole: bool) -> None:
    """To add to another's file does not make it this worker's."""
    # `tempfile` gives `open` its folder, and an opener.
    if (is_whole and os.path.isfile(path)) or not os.path.exists(path) or _is_own(path):
        if len(_written) >= _MOST_REMEMBERED:
            _written.pop(next(iter(_written)), None)
        if _written.pop(path, True):
            _unstamped.append(path)
            _core.settle_files_soon()
        _written[path] = None


def written_by_task() -> list[str]:
    """Until it has ended."""
    return _unstamped[:]


def has_written(path: str) -> bool:
    return path in _written


def note_made(path: str) -> None:
    if len(_made) < _MOST_REMEMBERED:
        _made.add(path)


def has_made(path: str) -> bool:
    return path in _made


def note_private(path: str) -> None:
    if len(_private) < _MOST_REMEMBERED:
        _private.add(path)


def note_temporary(path: str) -> None:
    if len(_temporary) < _MOST_REMEMBERED:
        _temporary.add(path)


def has_pid(text: str) -> bool:
    return bool(re.search(rf"(?<!\d){os.getpid()}(?!\d)", text))


def is_scratch(path: str) -> bool:
    """A task may give the client its temporary file's name. A temporary folder can be huge."""
    return is_private(path) and (path not in _temporary or has_pid(path))


def private_paths() -> list[str]:
    return [*_private]


def own_files() -> list[str]:
    return [*filter(_is_own, _written.copy())]


def is_private(path: str) -> bool:
    return has_pid(path) or not _private.isdisjoint([path, *map(str, PurePath(path).parents)])


def settle() -> None:
    """As a task ends."""
    while _unstamped:
        path = _unstamped.pop()
        _written[path] = stamp(path) or (0, 0, 0)


def keep_open_files() -> set[str]:
    """As the worker ends. Later tasks may have written those of them that it made."""
    paths = open_files()
    _written.update(dict.fromkeys(paths & _written.keys()))
    return paths


def _is_own(path: str) -> bool:
    return path in _written and _written[path] in (None, stamp(path))


def is_of_this_run(path: str) -> bool:
    return bool(has_begun() and (found := stamp(path)) and found[0] >= _program_began_ns)


def is_recent(path: str) -> bool:
    """Whether another process has written it since the program began."""
    if not is_of_this_run(path):
        return False
    # Its folder may be a temporary one of this worker's.
    return not _is_own(path) and _written.keys().isdisjoint(map(str, PurePath(path).parents))


def is_unseen(path: str) -> bool:
    """Whether it holds what another process has written, and this one has not read."""
    found = stamp(path)
    return bool(
        found and is_recent(path) and (found[0] >= _worker_began_ns or reader(path) is None)
    )


@contextlib.contextmanager
def alone_with(descriptor: int) -> Iterator[None]:
    """Other processes' `open` waits meanwhile, if the kernel grants a lease."""
    with contextlib.suppress(OSError):
        # The usual signal that another is waiting would end the process.
        fcntl.fcntl(descriptor, fcntl.F_SETSIG, signal.SIGURG)
        fcntl.fcntl(descriptor, fcntl.F_SETLEASE, fcntl.F_WRLCK)
    try:
        yield
    finally:
        with contextlib.suppress(OSError):
            fcntl.fcntl(descriptor, fcntl.F_SETLEASE, fcntl.F_UNLCK)


def is_from_before_worker(path: str) -> bool:
    """Whether it was made or written in this run, but before this worker's part in it."""
    with contextlib.suppress(OSError):
        return _program_began_ns <= os.stat(path).st_mtime_ns <= _worker_began_ns
    return False
