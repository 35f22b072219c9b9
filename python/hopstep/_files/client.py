"""In a client: notes the files that the program writes, and which of its functions do."""

import contextlib
import fcntl
import io
import logging
import marshal
import os
import stat
import sys
import time
import weakref
from collections import defaultdict
from collections.abc import Iterator
from typing import Any

from hopstep import _core
from hopstep._files import appending, marks, rollovers, versions, writers

# Each file that is listed makes the next launch of each function pickle it again.
_MOST_OF_A_FUNCTION = 8
_MOST_FILES = 1024
_MOST_NAMED = 16

# Each launch flushes these.
shared: list[weakref.ref[Any]] = []

_paths_of = defaultdict[tuple[int, ...], set[str]](set)
# Since the last launch: each path, its writers, and whether workers may append to it.
_new: set[tuple[str, tuple[int, ...], bool]] = set()
_listed: set[tuple[str, tuple[int, ...]]] = set()
_files: dict[int, tuple[int, list[int]]] = {}
_unlisted: set[int] = set()
_began_ns = 0
# From hopstep's import to the first launch, and the paths that the program wrote in that time.
_start = range(0)
_early_paths: set[str] = set()
_natively_made: set[str] = set()
_unfenced: set[int] = set()


def begin() -> None:
    """As hopstep is imported. Nothing has watched the imports that came before."""
    global _began_ns, _start
    _start = range(versions.now_ns(), 1 << 63)
    with open("/proc/self/stat", "rb") as status:
        ticks = int(status.read().rpartition(b")")[2].split()[19])
    booted_ns = time.time_ns() - time.clock_gettime_ns(time.CLOCK_BOOTTIME)
    _began_ns = booted_ns + ticks * 10**9 // os.sysconf("SC_CLK_TCK")
    early, handlers = _imported(), [it() for it in vars(logging)["_handlerList"]]
    logs = {os.path.realpath(it.baseFilename) for it in handlers if hasattr(it, "baseFilename")}
    _new.update((path, (*early,), True) for _, path in _open_files() if early or path in logs)
    if early or _new:
        _core.settle_files_soon()


def lift_fence(module: str) -> None:
    _unfenced.add(writers.key(module))
    _core.settle_files_soon()


def _imported() -> list[int]:
    return [writers.key(it) for it in _core.imported_texts() if it != "__main__"]


def note(file: Any, is_emptied: bool) -> None:
    """The program is about to write it."""
    if not (frames := writers.running()):
        return
    functions, path = tuple(map(writers.of_frame, frames)), os.path.abspath(os.fsdecode(file))
    if is_emptied and marks.is_anothers(path, marks.of(frames[0])) and os.path.getsize(path):
        raise marks.error(path)
    is_shared = any(map(writers.is_import, frames)) or writers.calling_package() == "logging"
    if not is_shared and (path, functions) in _listed:
        return
    _note_maker(path)
    paths = _paths_of[functions]
    most = _MOST_FILES if is_shared else _MOST_OF_A_FUNCTION * (len(_files) < _MOST_FILES)
    if path in paths or len(paths) < most:
        paths.add(path)
        _new.add((path, functions, is_shared))
    elif _unlisted.issuperset(functions):
        return
    else:
        _unlisted.update(functions)
    _core.settle_files_soon()


def _note_maker(path: str) -> None:
    if path in _early_paths or len(_early_paths) >= _MOST_FILES:
        return
    if len(_natively_made) < _MOST_NAMED and (found := versions.stamp(path)) and found[0] in _start:
        _natively_made.add(path)
    if versions.now_ns() in _start:
        _early_paths.add(path)


def describe() -> bytes:
    """Before a launch that follows a `note`, an import or a seek. It is a `Written`, or empty."""
    global _start
    _start = range(_start.start, min(_start.stop, time.time_ns()))
    rollovers.share()
    to_share = set()
    for entry in list(_new):
        file, functions, is_shared = entry
        with contextlib.suppress(OSError, ValueError):
            if stat.S_ISREG((found := os.stat(path := os.path.realpath(file))).st_mode):
                inode, known = _files.get(writers.key(path), (found.st_ino, []))
                _files[writers.key(path)] = inode, sorted({*known, *functions})
                _listed.add((file, functions))
                to_share |= {path} if is_shared else set()
        _new.discard(entry)
    if to_share:
        appending.flush_appending(to_share)
        _share([number for number, path in _open_files() if path in to_share])
    appending.settle()
    # A worker's import can come after what the client writes next.
    unlisted = sorted({*_unlisted, *(imported := _imported())})
    main = _core.variables_of(sys.modules.get("__main__"))
    if not (_files or unlisted or _unfenced):
        return b""
    host, stamp = os.uname().nodename, versions.stamp(script := str(main.get("__file__", "")))
    written = writers.Written(
        host,
        _began_ns,
        _files,
        unlisted,
        imported if shared else [],
        os.getpid(),
        (*sorted(_natively_made),),
        checks_seeds=True,
        script=(script, stamp) if stamp else None,
        unfenced=(*sorted(_unfenced),),
        is_strict=True,
    )
    # Later versions' bytes depend on counts of references.
    return marshal.dumps(tuple(written), 2)


def _open_files() -> Iterator[tuple[int, str]]:
    """Those that were opened with `"w"`, and do not append yet."""
    for number in map(int, os.listdir("/proc/self/fd")):
        with contextlib.suppress(OSError):
            flags = fcntl.fcntl(number, fcntl.F_GETFL) & (os.O_ACCMODE | os.O_APPEND)
            if number > 2 and flags == os.O_WRONLY:
                yield number, os.readlink(f"/proc/self/fd/{number}")


def _share(numbers: list[int]) -> None:
    files = appending.around(numbers)
    for file in files:
        # Another thread may have closed it, or this one be in the middle of a write.
        with contextlib.suppress(OSError, RuntimeError, ValueError):
            file.flush()
    for file in files:
        with contextlib.suppress(OSError, ValueError):
            if type(file) is io.FileIO and not appending.moves_descriptor(file):
                appending.share(file)
            _core.write_whole_lines(file)
    shared[:] = [it for it in shared if appending.raw_of(it())] + list(map(weakref.ref, files))
