"""A busy shared worker ties its threads to one core. Calls that see or pass on the tie undo it."""

import _posixsubprocess
import functools
import os
import posix
import sys
from collections.abc import Callable
from typing import Any

from hopstep import _core

_CALLS = ("sched_getaffinity", "sched_setaffinity", "system", "posix_spawn", "posix_spawnp")


def _untied(call: Callable[..., Any]) -> Callable[..., Any]:
    @functools.wraps(call)
    def untied(*args: Any, **kwargs: Any) -> Any:
        _core.untie()
        return call(*args, **kwargs)

    return untied


def install() -> None:
    """In a shared worker."""
    for name in _CALLS:
        call = _untied(getattr(posix, name))
        setattr(posix, name, call)
        setattr(os, name, call)
    _posixsubprocess.fork_exec = _untied(_posixsubprocess.fork_exec)
    if subprocess := sys.modules.get("subprocess"):
        vars(subprocess)["_fork_exec"] = _posixsubprocess.fork_exec
    os.register_at_fork(before=_core.untie)
