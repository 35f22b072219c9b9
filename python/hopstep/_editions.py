"""Tells apart remote functions that pickle alike, but are not one.

A worker loads each pickle once, and tasks change what it holds. After `SEEN = []`, or for a second
closure, they must not find what they did to the first.
"""

import collections
import dis
import itertools
import os
import weakref
from types import FunctionType, ModuleType
from typing import Any, NamedTuple

from hopstep import _core

# A loop may make a function for each launch, and nodes keep each distinct pickle.
_LARGEST = 1 << 20
_FIXED = (str, bytes, int, float, type(None), FunctionType, type, ModuleType, _core.RemoteFunction)

_count = itertools.count(1)
_numbers: weakref.WeakKeyDictionary[object, int] = weakref.WeakKeyDictionary()


class Edition(NamedTuple):
    number: int
    # It is all but certain that tasks change it, so it counts whatever the pickle's size.
    is_needed: bool


def _next() -> int:
    """All of a client's tasks launch into the same workers. A call's key leaves the numbers out."""
    return int.from_bytes(os.urandom(8)) if _core.installed_bundle() else next(_count)


def renew(remote: object) -> None:
    """Something that it holds has changed since it was last pickled."""
    _numbers[remote] = _next()


def of_remote(remote: object) -> list[Edition]:
    return [Edition(_numbers[remote], True)] if remote in _numbers else []


def of_function(function: FunctionType, variables: list[object]) -> list[Edition]:
    """One that is made for each launch, and has nothing of its own to change, has no number."""
    is_needed = False
    if "<" in function.__code__.co_qualname:
        own = *variables, *(function.__defaults__ or ()), *(function.__kwdefaults__ or {}).values()
        is_needed = any(map(_is_empty, own)) or _assigns_nonlocal(function)
        # Each run of a parent makes its closures again, and a new function is slow to start.
        is_left = _core.installed_bundle() or all(issubclass(type(it), _FIXED) for it in own)
        if not is_needed and is_left:
            return []
    elif _core.installed_bundle():
        return []
    return [Edition(_numbers.get(function) or _numbers.setdefault(function, _next()), is_needed)]


def _is_empty(value: Any) -> bool:
    return any(
        issubclass(type(value), kind) and not kind.__len__(value)
        for kind in (list, dict, set, collections.deque)
    )


def _assigns_nonlocal(function: FunctionType) -> bool:
    code = function.__code__
    instructions = dis.get_instructions(code) if code.co_freevars else ()
    return any(it.opname == "STORE_DEREF" and it.argval in code.co_freevars for it in instructions)


def append(file: Any, editions: list[Edition]) -> None:
    """After the pickle's end, where no loader reads."""
    if numbers := [it.number for it in editions if it.is_needed or file.tell() <= _LARGEST]:
        file.write(repr(numbers).encode())
