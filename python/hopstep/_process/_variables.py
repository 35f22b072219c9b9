"""The environment variables that imports and set-ups read, where a worker's would find others.

A connection is the worker's own. If it was made from a variable that differs here, it leads
elsewhere than the client's.
"""

import contextlib
import functools
import logging
import os
import sys
import threading
import zlib
from collections.abc import Callable, Iterable, Iterator
from types import CodeType, FrameType
from typing import Any, NamedTuple

from hopstep._files import writers
from hopstep.exceptions import StateError

# These say where a process is, so each machine is meant to have its own.
_LOCAL = ("HOME", "HOSTNAME", "LANG", "LOGNAME", "PATH", "PWD", "SHELL", "TERM", "TMPDIR", "USER")

# A check that no value has.
LOST = -2

# Those of `env_vars`, and those of them that a shipped module mentions.
fixed: set[str] = set()
mentioned: set[str] = set()
_read: set[str] = set()
_ALL = ""
_this_thread = threading.local()


class SetUp(NamedTuple):
    """Where one is that the client has run, and the place that says so."""

    file: str
    function: str
    start: int
    end: int
    label: str
    # It runs only once, so any rows that it adds in a worker are there already.
    may_seed: bool = False
    loggers: str = ""
    # The relative paths by which it has read files in the client.
    reads: tuple[str, ...] = ()

    def has(self, code: CodeType, offset: int) -> bool:
        return self[:2] == (code.co_filename, code.co_qualname) and self.start <= offset < self.end


_set_ups: list[SetUp] = []
# The variables that those must not read.
_refused: set[str] = set()
_withdrawn: set[str] = set()
# In a client, by variable: what each place in the program's code last found there.
_found: dict[bytes, dict[tuple[CodeType, int], bytes | None]] = {}
# So many of a reader's callers are noted too.
_MOST_CALLERS = 4
_PLUMBING = "os", "collections.abc", "_collections_abc"


def _check(name: str) -> int:
    """Too short to give a secret away."""
    value = os.environb.get(os.fsencode(name))
    return -1 if value is None else zlib.crc32(value) & 0xFFFF


def checks(names: Iterable[str]) -> dict[str, int]:
    """In a client."""
    return {it: _check(it) for it in sorted(names) if it not in _LOCAL and it[:4] != "XDG_"}


def differing(theirs: dict[str, int]) -> list[str]:
    read = [it for it in theirs if it not in fixed and (it in _read or _ALL in _read)]
    return [it for it in read if _check(it) != theirs[it]]


def imports_differ() -> bool:
    """Whether `env_vars` or `--code` have made the imports give other values than the client's."""
    return not _read.isdisjoint(mentioned) or "HOPSTEP_MENDED" in fixed


def guard(set_ups: list[SetUp], theirs: dict[str, int]) -> None:
    _set_ups.extend(set_ups)
    _refused.update(it for it in theirs if set_ups and it not in fixed and _check(it) != theirs[it])
    if _refused:
        os.environ.__class__ = _Noting


def running_set_up(counts: Callable[[SetUp], bool], reader: str = "") -> SetUp | None:
    """If it has called code in a module whose name begins with `reader`."""
    set_ups, is_read = list(filter(counts, _set_ups)), False
    for frame in writers.callers():
        is_read |= str(frame.f_globals.get("__name__")).startswith(reader)
        for it in set_ups if is_read else ():
            if it.has(frame.f_code, frame.f_lasti):
                return it
    return None


def keep_levels() -> None:
    """The client may have chosen a logger's after a set-up that a worker repeats."""
    named: list[Any] = [*logging.root.manager.loggerDict.values()]
    for it in named if any(it.loggers for it in _set_ups) else ():
        if getattr(it, "level", 0):
            it.setLevel = functools.partial(_set_level, it)


def _set_level(logger: logging.Logger, level: int | str) -> None:
    if not running_set_up(lambda it: not {"*", logger.name}.isdisjoint(it.loggers.split("\n"))):
        type(logger).setLevel(logger, level)


def _refuse_in_set_up(names: str, reader: str) -> None:
    if it := running_set_up(bool, reader):
        raise StateError(
            f"{it.function} runs again in each worker, and reads the environment variable "
            f"{names}, which is not the client's. Put that in runtime_env's env_vars, or "
            f'call hopstep.share("{it.label}") to send the client\'s value, or '
            f'hopstep.per_worker("{it.label}") to use the node\'s variable'
        )


def watch() -> None:
    """In a client."""
    os.environ.__class__ = _Watched


def changed_since(set_ups: list[SetUp], named: set[str]) -> list[str]:
    """In a client: an error for each of those variables that has changed since one read it."""
    return [
        f"the client has run the set-up in {it.function}, and each worker would run it again, "
        f"which would use the environment variable {os.fsdecode(name)}, though the client changed "
        f'that only afterwards. Call hopstep.share("{it.label}") so that tasks find it done, or '
        f'hopstep.per_worker("{it.label}") if each worker is meant to run it'
        for name, places in _found.copy().items()
        if os.fsdecode(name) in named
        for place, value in places.copy().items()
        if value != os.environb.get(name)
        for it in set_ups
        if it.has(*place)
    ]


class _Watched(os._Environ[str]):
    def __getitem__(self, name: Any) -> str:
        frame: FrameType | None = sys._getframe()
        while (frame := frame and frame.f_back) and frame.f_globals.get("__name__") in _PLUMBING:
            pass
        if frame and type(name) is str and writers.is_programs(frame.f_code.co_filename):
            places, value = _found.setdefault(key := os.fsencode(name), {}), vars(self)["_data"]
            for _ in range(_MOST_CALLERS):
                if frame:
                    places[frame.f_code, frame.f_lasti], frame = value.get(key), frame.f_back
        return super().__getitem__(name)

    def __setitem__(self, name: Any, value: Any) -> None:
        super().__setitem__(name, value)
        _forget_readers(name)

    def __delitem__(self, name: Any) -> None:
        super().__delitem__(name)
        _forget_readers(name)


def _forget_readers(name: str) -> None:
    """Those that are changing it themselves, as a worker's will."""
    if places := _found.get(os.fsencode(name)):
        running = {it.f_code for it in writers.running()}
        _found[os.fsencode(name)] = {
            k: it for k, it in places.copy().items() if k[0] not in running
        }


def withdraw(names: Iterable[bytes]) -> None:
    """From tasks' own code. Imports, set-ups and libraries may stand for the client's old reads."""
    # A node sets its own limits of threads.
    if due := {it for it in map(os.fsdecode, names) if not it.endswith("_THREADS")} - fixed:
        _withdrawn.update(due)
        os.environ.__class__ = _Noting


def _is_tasks_own_read() -> bool:
    readers = (it for it in writers.callers() if it.f_globals.get("__name__") not in _PLUMBING)
    is_repeat = getattr(_this_thread, "depth", 0) or running_set_up(bool)
    file = next((it.f_code.co_filename for it in readers), writers.HOPSTEP)
    return writers.is_programs(file) and not is_repeat


class _Noting(os._Environ[str]):
    def __setitem__(self, name: Any, value: Any) -> None:
        super().__setitem__(name, value)
        _withdrawn.discard(name)

    def __getitem__(self, name: Any) -> str:
        if _withdrawn and name in _withdrawn and _is_tasks_own_read():
            raise KeyError(name)
        if getattr(_this_thread, "depth", 0):
            _read.add(name)
        elif name in _refused:
            _refuse_in_set_up(name, "")
        return super().__getitem__(name)

    def __iter__(self) -> Iterator[str]:
        if getattr(_this_thread, "depth", 0):
            # It learns of the absent ones too.
            _read.add(_ALL)
        elif _refused:
            _refuse_in_set_up(", ".join(sorted(_refused)), "pydantic")
        hidden = _withdrawn if _withdrawn and _is_tasks_own_read() else ()
        return iter([it for it in super().__iter__() if it not in hidden])


@contextlib.contextmanager
def noting_reads() -> Iterator[None]:
    os.environ.__class__ = _Noting
    _this_thread.depth = getattr(_this_thread, "depth", 0) + 1
    try:
        yield
    finally:
        _this_thread.depth -= 1
