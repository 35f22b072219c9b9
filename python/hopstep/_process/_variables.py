"""The environment variables that a worker's imports read, where they are not the client's.

A connection is the worker's own. If it was made from a variable that differs here, it leads
elsewhere than the client's.
"""

import contextlib
import os
import sys
import threading
import zlib
from collections.abc import Iterable, Iterator
from types import FrameType
from typing import Any, NamedTuple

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


_set_ups: list[SetUp] = []
# The variables that those must not read.
_refused: set[str] = set()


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
    """Whether `env_vars` have made the imports give other values than the client's."""
    return not _read.isdisjoint(mentioned)


def guard(set_ups: list[SetUp], theirs: dict[str, int]) -> None:
    _set_ups.extend(set_ups)
    _refused.update(it for it in theirs if set_ups and it not in fixed and _check(it) != theirs[it])
    if _refused:
        os.environ.__class__ = _Noting


def _refuse_in_set_up(names: str, reader: str) -> None:
    """If the code that reads them is in a module whose name begins with `reader`."""
    frame: FrameType | None = sys._getframe()
    is_read = False
    while frame := frame and frame.f_back:
        is_read |= str(frame.f_globals.get("__name__")).startswith(reader)
        here = frame.f_code.co_filename, frame.f_code.co_qualname
        for it in [it for it in _set_ups if is_read and it[:2] == here]:
            if it.start <= frame.f_lasti < it.end:
                raise StateError(
                    f"{it.function} runs again in each worker, and reads the environment variable "
                    f"{names}, which is not the client's. Put that in runtime_env's env_vars, or "
                    f'call hopstep.share("{it.label}") to send the client\'s value, or '
                    f'hopstep.per_worker("{it.label}") to use the node\'s variable'
                )


class _Noting(os._Environ[str]):
    def __getitem__(self, name: Any) -> str:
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
        return super().__iter__()


@contextlib.contextmanager
def noting_reads() -> Iterator[None]:
    os.environ.__class__ = _Noting
    _this_thread.depth = getattr(_this_thread, "depth", 0) + 1
    try:
        yield
    finally:
        _this_thread.depth -= 1
